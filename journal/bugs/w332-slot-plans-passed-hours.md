# W332: after the horizon had run out, a slot stored energy in hours that had passed

**Found by** an independent test of the operator's tools.

**How it showed.** The latest version had ended at midnight. At 09:01 a slot "pumped" at 00:00, ignored a level of 0 measured at 09:00, and sold 540 MWh in the evening.

**Cause.** A run keeps only periods that a version has planned. The areas took all others for the future.

| Option | Verdict |
|---|---|
| Begin the horizon at the next period | It needs data for a third day, and an undated model cannot leave midnight. A timetable with only a day-ahead slot would never recover. |
| Keep the periods, empty | Every unit would count as off, and be held to its minimum down time. |
| Tell the areas which periods have passed | Chosen. |

**Fix.** The brief says until when periods passed with no schedule. No store [gains by charging](h348-passed-hours-that-need-a-store.md) in them, whether built in, PyPSA's
or a model file's. A built-in one has the level that was measured in them. The plan notes that time, so that `check` applies the same rules.

**Test.** `test_unplanned.py`, `TestAreasAreToldWhichOpenPeriodsHavePassed`, and `test_passed_periods.py`, whose case of a PyPSA `Store` was an expected failure.

**Cost and limits.** Units and ties continue from whatever was filled in, as nothing says what they really did. A store may still discharge in those hours, which errs on the safe side.
A model file's store counts only if one row leads from each level to the next. An engine of the operator's is only told of those periods.
