# W14: a refusal gave a false reason

**State:** fixed.

**How it showed.** (a) A shortage beside a slow area was blamed on a healthy solver. (b) A proof named a period in which nothing was wrong.

**Cause.** (a) No proof was tried while an area was slow and the flows were apart. An area prices its shortfall at three times the multipliers, so they
passed 1e18, where an answer counts as faulty. (b) An engine's area counted its own shortfall in its part of the proof, but did not say where that was.

**Fix.** (a) A proof is tried at 10,000 typical prices whoever is slow. While an area is short, the multipliers stop at 1e9 typical prices, so a run that cannot be
proved infeasible misses its deadline and blames nobody. (b) Such an area names the periods in which its relaxation is short at any flows, and the reason has only those.

**Tests.** `test_a_shortage_beside_a_slow_area_is_proved`, `TestRunawayMultipliersNeverMakeAnHonestAnswerLookFaulty` and
`test_a_proof_names_the_period_in_which_an_engines_area_is_short`.

**Cost.** An engine's area solves one more relaxation for each proof. The reason of (b) is right once that area has upgraded. A proof that rests on several
periods names them all, although fewer might do.

**A second reader** found no false proof and no blamed solver in 1,198 random runs. The periods that a reason names were not checked there.

**Another reader** found that a run which missed its deadline in its first round gave "a mismatch of 0.00 MW", before any area had answered.
The reason now leaves that figure out, and the terminal shows it as not known. The simulator's story of an area that never answers has one more assertion, which failed first.
