# The documented downgrade by an export was refused

**Found by** an independent tester (a model), operator's tools.

**How it showed.** Earlier releases refused the edited export with `unknown field`: `eventIndex`, `export` or `resultLocations`. Nothing was written.

**Cause.** The manual had one list of fields to remove, for the fourth release, and that lacked `resultLocations`.

**Fix.** It has a list per release. The code is unchanged, so there is no test and no cost.
