# W3101: a PyPSA unit had not rested in the periods that its first plan kept

**Found by** a random history, once those compared how long a unit had been on for up to seven hours. The histories had avoided shorter counts there.

**How it showed.** A generator had been off for an hour as its file began, and needed six. A run from period 4 to which no plan led, as after a gap with a new file,
let it start in period 9, and not 5. A unit that was on was held on for as much too long. The built-in format counted those periods.

**Cause.** No plan has series for them, so the solver took the file's counts for the first open period.

**Fix.** It is told how many there are. Such a plan is marked as recounted, and a stored one without the mark is checked by the old counts.
We did not record an opening, since that would give a generator without `p_init` an output to ramp from.

**Test.** `test_a_unit_has_rested_in_the_periods_that_a_first_run_keeps`. The histories now have short counts there too.

**Limit.** In such a run a generator with `p_init` still ramps from that, and not from wherever it could have got to meanwhile.
