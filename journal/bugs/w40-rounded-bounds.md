# W40: bounds were rounded the wrong way

**State:** fixed.

**How it showed.** The page gave a gap bound of 0.4 as "≤ 0", and `run` one of 0.004 as "at most 0.00 more". `report` called a proven gain of 0.6 "at least 1". That matters where money is in millions.
The figures in JSON were exact.

**Cause.** They were rounded to the nearest.

**Fix.** A gap bound is rounded up, and a proven cost or gain down.

**Tests.** `test_a_bound_is_still_true_when_it_is_rounded` and `test_a_gap_bound_is_rounded_up`, which failed first.

**Cost.** None.

Found with it: `generate --period-minutes 1e-9` ended in a traceback. So did 1e15. A period outside 0.001 to 100,000 minutes is now bad input (`test_a_bad_option_is_named`).

**A second reader** judged `test_a_bad_option_is_named` as strict as before: no old case has an underscore, so their patterns are unchanged.

**A third reader** looked for every figure that is printed as a limit, and found one more. `report` said that an area alone would be short by "at least 0.1 MWh" where 0.06 was proved.
That is now rounded down too (`test_a_proven_shortfall_is_still_true_when_it_is_rounded`, which failed first). The tables of a run's trace still round to the nearest.

**A fourth reader** printed that sentence for about 3,000 shortfalls, each with four lengths of period. None was overstated by more than 1e-7 MWh, or understated by more than 0.1.
