# H32: The method panicked for engines in a grid without ties

**State:** fixed.

**How it showed.** In one of 3,231 random runs at c44aef1c (`engines`, seed 81062), the method panicked with `slices.MinFunc: empty list`. The study has no schedule, so none was lost, but a cluster would have refused the run for an error of its own.

**Cause.** When engines fail to confirm, the mismatch is shared among the areas that have ties, and the readiest of those is looked for. This grid had no tie at all. The sharing is older than 5489f1a, which does not panic on this seed.

**Fix.** A run without ties does not share. Such a study is now refused at its deadline, like any other that is infeasible only through whole units.

**Test.** `test_engines_without_ties_have_no_mismatch_to_share` panics without the fix. The seed no longer crashes.

**Cost.** None. A grid with a tie is not affected.

**A second reader** saw the test panic without the fix, and found no other list in the method whose least or greatest is taken while it can be empty.
That reader also made 135 rehearsals of one area, of two without a tie, and of three of which one has no tie. They mixed both kinds of engine, slow areas, infeasible studies and intraday runs, with a deadline of 150 s.
None crashed. There were 49 valid schedules and 38 true proofs, and 47 infeasible studies were refused at the deadline, all but one of them infeasible only through whole units.
One feasible study, which has a tie, was refused too. It had time for ten calls, and it committed with the usual 900 s.
