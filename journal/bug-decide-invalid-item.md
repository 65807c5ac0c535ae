# An item without types and tags hung its owner

**Found by** an independent tester (a model), clients.

**How it showed.** One command selected a fold without types by an empty list of tags. Its owner then spun on one core for good, and `Close` never returned.
An invalid tag in an item inside the route committed or failed, depending on whether the item was read.

**Cause.** The Go client left the validation of items to the store's reads. The executor needed a lock for the item, found no name for one, and restarted the decision without end. It also derives narrow items without a read.

**Fix.** The items of `Query` are validated in the call, as those of workers already were.

**Test.** `TestInvalidItemFailsOnlyItsCommand` in `client/decide`.

**Cost.** One validation per command; not measured.
