# H452: a ramp of one hour reached across a gap of days

**Found by** an independent test of the fix of W410, before any release had it.

**How it showed.** The first run after the gap was refused.

**Cause.** The last output was held through it.

**Fix.** A unit that has had the time to switch is as its file states. PyPSA's outputs are unknown after a gap, and a model file carries only its levels across.

**Test.** `test_no_ramp_reaches_across_a_gap_of_days` and `test_a_model_files_units_begin_as_it_states`. The fault was seen on a real cluster, whose case now passes.

**Cost and limits.** A class or a program gets its last outputs as its past. It must read `history/periods/gap` there to free its ramps.
