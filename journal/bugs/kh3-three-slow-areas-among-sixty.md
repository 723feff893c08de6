# KH3: sixty areas with three slow ones did not agree within 300 s

**State:** closed. It is a missed target of speed, and no refusal at the brief's deadline.

**Found by** [the benchmarks](../final-figures.md).

**How it showed.** With three areas at 40 s a call, the run was still pricing after 300 s, 6,403 MW apart.

**Cause.** Pricing waits for nine calls of each slow area. Nothing stalls: at 6803fcee it ended after 407 s, and the run committed after 572 s with a gap bound of 0.11%.
That was one run, on eight cores, with one replica a group.

**Fix.** None was needed for the deadline of 900 s. The trial in bc9436ec did not make it quicker.

**Test.** None in the suite: `python -m bench targets continent-slow --seed 43050 --count 1 --deadline 900s`.
