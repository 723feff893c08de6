# H452: a ramp of one hour reached across a gap of days

**Found by** an independent test of the fix of W410, before any release had it.

**How it showed.** The first run after the gap was refused.

**Cause.** The last output was held through it.

**Fix.** At first a unit that had had the time to switch was as its file stated. That caused H475 and [W476](w476-gap-starts-a-cold-unit.md), whose rule has replaced it.

**Test.** `test_no_ramp_reaches_across_a_gap_of_days` and `test_a_model_files_units_begin_as_it_states`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** A class or a program gets its last outputs as its past. It must read `history/periods/gap` there to free its ramps.
