"""A rule can only compare a total, so its decision depends only on the range in which each comparison holds."""

import asyncio
import math
from collections.abc import Sequence
from dataclasses import dataclass
from typing import NoReturn

from .codec import Fields, build_item
from .model import Event, QueryItem, TotalValue

MAX_QUANTITY = 2**63 - 1
MIN_QUANTITY = -(2**63)
ZERO_TOTAL = TotalValue()
# A rule with more comparisons of one total is probably in an endless loop.
_MAX_COMPARISON_COUNT = 1_000_000


@dataclass(frozen=True, slots=True)
class TotalItem:
    """A query item whose state is a ComparedTotal."""

    item: QueryItem


class Total:
    """The count and the sum of the quantities of the events with one of `types`, or of any type without them."""

    def __init__(self, *types: str) -> None:
        self.types = types

    def select(self, *tags: str) -> TotalItem:
        """Returns the item of the total's events that have all of `tags`."""
        return TotalItem(build_item(self.types, tags))


class Guard:
    """The totals for which the comparisons of one execution have the same results as for `estimate`."""

    def __init__(self, estimate: TotalValue) -> None:
        self._estimate = estimate
        self._min_count: float = 0
        self._max_count: float = math.inf
        self._min_quantity: float = -math.inf
        self._max_quantity: float = math.inf

    @property
    def _bounds_quantity(self) -> bool:
        return self._min_quantity > -math.inf or self._max_quantity < math.inf

    @property
    def is_bounded(self) -> bool:
        return self._bounds_quantity or self._min_count > 0 or self._max_count < math.inf

    def admits_total(self, total: TotalValue) -> bool:
        return (
            self._min_count <= total.count <= self._max_count
            and self._min_quantity <= total.quantity <= self._max_quantity
        )

    def compare_quantity(self, bound: int) -> bool:
        """Reports whether the quantity is above `bound`, and narrows the range to that result."""
        if self._estimate.quantity > bound:
            self._min_quantity = max(self._min_quantity, bound + 1)
            return True
        self._max_quantity = min(self._max_quantity, bound)
        return False

    def compare_count(self, bound: int) -> bool:
        if self._estimate.count > bound:
            self._min_count = max(self._min_count, bound + 1)
            return True
        self._max_count = min(self._max_count, bound)
        return False

    def add_events(self, events: Sequence[Event]) -> TotalValue:
        """Returns the total of the decision's `events`. That a compared quantity still fits is a further comparison."""
        quantity = sum(event.quantity for event in events)
        if quantity and self._bounds_quantity:
            overflows = not MIN_QUANTITY <= quantity <= MAX_QUANTITY or (
                self.compare_quantity(MAX_QUANTITY - quantity)
                if quantity > 0
                else not self.compare_quantity(MIN_QUANTITY - quantity - 1)
            )
            if overflows:
                raise OverflowError(f"the decision adds the quantity {quantity} to a total, which exceeds 64 bits")
        return TotalValue(len(events), quantity)

    def encode_bounds(self, own: TotalValue) -> Fields:
        """Returns the bounds of the limit for an append whose events add `own`."""
        bounds: Fields = {}
        if self._min_count > 0:
            bounds["minCount"] = self._min_count + own.count
        if self._max_count < math.inf:
            bounds["maxCount"] = min(self._max_count + own.count, MAX_QUANTITY)
        if self._min_quantity > -math.inf:
            bounds["minQuantity"] = self._min_quantity + own.quantity
        if self._max_quantity < math.inf:
            bounds["maxQuantity"] = self._max_quantity + own.quantity
        return bounds


class ComparedTotal:
    """The state of a TotalItem. It has no readable value. Each `bound` is an int of 64 bits."""

    def __init__(self, guard: Guard) -> None:
        self._guard = guard
        self._comparison_count = 0

    def exceeds(self, bound: int) -> bool:
        """Reports whether the sum of the quantities is above `bound`."""
        return self._guard.compare_quantity(self._check_bound(bound))

    def is_below(self, bound: int) -> bool:
        """Reports whether the sum of the quantities is below `bound`."""
        return not self._guard.compare_quantity(self._check_bound(bound) - 1)

    def count_exceeds(self, bound: int) -> bool:
        """Reports whether the number of events is above `bound`."""
        return self._guard.compare_count(self._check_bound(bound))

    def count_is_below(self, bound: int) -> bool:
        """Reports whether the number of events is below `bound`."""
        return not self._guard.compare_count(self._check_bound(bound) - 1)

    def __bool__(self) -> NoReturn:
        raise TypeError("a total has no value; compare it with exceeds, is_below, count_exceeds or count_is_below")

    def __eq__(self, other: object) -> bool:
        """Raises, because `total == 0` would silently be false."""
        return bool(self)

    def _check_bound(self, bound: int) -> int:
        self._comparison_count += 1
        if self._comparison_count > _MAX_COMPARISON_COUNT:
            raise RuntimeError(f"the rule has compared a total more than {_MAX_COMPARISON_COUNT} times")
        if not isinstance(bound, int) or not MIN_QUANTITY <= bound <= MAX_QUANTITY:
            raise ValueError(f"the bound of a comparison is {bound!r}; expected an int of 64 bits")
        return bound


class Estimate:
    """The last reported total plus the client's later commits. A wrong one costs a round trip, never an answer."""

    def __init__(self) -> None:
        self.total = ZERO_TOTAL
        self._position = -1
        self._in_flight = ZERO_TOTAL
        self._last_append_end: asyncio.Event | None = None

    def record_total(self, total: TotalValue, position: int) -> None:
        if position > self._position:
            self.total, self._position = total, position

    def begin_append(self, own: TotalValue, end: asyncio.Event) -> None:
        self._in_flight += own
        self._last_append_end = end

    def end_append(self, own: TotalValue, commit_position: int) -> None:
        """`commit_position` is 0 unless this append has committed."""
        self._in_flight -= own
        if commit_position > self._position:
            self.total += own

    def find_competing_append(self, guard: Guard) -> asyncio.Event | None:
        """Returns the end of the appends in flight, if `guard` fails once they have committed."""
        is_competing = self._in_flight.count > 0 and not guard.admits_total(self.total + self._in_flight)
        return self._last_append_end if is_competing else None
