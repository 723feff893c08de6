# KH3: sixty areas with three slow ones did not agree in time (open)

**Found by** [the benchmarks](final-figures.md).

**How it showed.** With three areas at 40 s a call, the run was still pricing after 300 s, 6,403 MW apart.

**Cause.** It is not known.

**Fix.** None. The trial in bc9436ec changed nothing.

**Test.** None in the suite. `python -m bench targets continent-slow --seed 43050 --count 1 --deadline 300s` showed it.
