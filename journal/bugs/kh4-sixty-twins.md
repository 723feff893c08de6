# KH4: sixty engines with twins did not agree

**State:** it no longer shows. At 7c3c180f the run committed after 118 s, with a gap bound of 0.10%. That was one run, on eight cores, with one replica a group.

**Found by** [the benchmarks of sixty areas](../sixty-areas.md).

**How it showed.** The run was refused at 420 s, twice.

**Cause.** Two walls opposed each other on one tie.

**Fix.** Three were tried for it, and none was adopted. Which of the later changes to the method ended it was not traced.

**Test.** None in the suite: `python -m bench targets continent-twins --seed 42004 --count 1 --deadline 900s`.
