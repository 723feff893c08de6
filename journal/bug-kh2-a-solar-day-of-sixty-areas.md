# KH2: a solar day of sixty quick areas was refused (open)

**Found by** [the benchmarks](final-figures.md).

**How it showed.** The run was still confirming at its deadline of 240 s. No call ended after 215 s, and it waited for one area, 3,029 MW apart.

**Cause.** It has not been traced.

**Fix.** None has been tried, nor has a deadline of 900 s.

**Test.** None in the suite. `python -m bench targets continent --seed 43017 --count 1` showed it.
