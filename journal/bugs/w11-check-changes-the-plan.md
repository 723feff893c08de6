# W11: an engine's check could change the plan

**State:** fixed.

**How it showed.** A check that added up its supply with `+=` passed, and the plan that was then published had gas above its maximum.

**Cause.** The check was given views of the plan's own arrays. In the same way, every instance of an engine was given one and the same `area.file`.

**Fix.** `violations` and `cost` each get a copy of the plan, and each instance gets a copy of the file.

**Test.** `test_an_engine_can_change_neither_its_file_nor_the_plan_that_it_checks`.

**Cost.** Two copies of a plan and one of the file for each check.

**A second reader** read the fix and found no way round it, but ran no new case.

**A third reader** ran an engine in a real cluster that wrote into its file, its past, the arrays of both its checks and their bases, and those of its earlier solutions. Day-ahead and intraday plans passed the unaltered example's check.
