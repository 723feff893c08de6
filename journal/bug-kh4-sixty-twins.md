# KH4: sixty engines with twins did not agree (open)

**Found by** [the benchmarks of sixty areas](sixty-areas.md).

**How it showed.** The run was refused at 420 s, twice.

**Cause.** Two walls oppose each other on one tie.

**Fix.** None. Three were tried, and none was adopted.

**Test.** None in the suite. `python -m bench targets continent-twins --seed 42004 --count 1` showed it.
