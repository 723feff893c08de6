# W332: after the horizon had run out, a slot stored energy in hours that had passed

**Found by** an independent test of the operator's tools.

**How it showed.** The latest version had ended at midnight. At 09:01 a slot "pumped" at 00:00, ignored a level of 0 measured at
09:00, and sold 540 MWh in the evening.

**Cause.** A run keeps only periods that a version has planned. The areas took all others for the future.

| Option | Verdict |
|---|---|
| Begin the horizon at the next period | It needs data for a third day, and an undated model cannot leave midnight. A timetable with only a day-ahead slot would never recover. |
| Keep the periods, empty | Every unit would count as off, and be held to its minimum down time. |
| Tell the areas which periods have passed | Chosen. |

**Fix.** The brief says until when periods passed with no schedule. A built-in store [gains nothing by charging](bug-h348-passed-hours-that-need-a-store.md) in them, and has the level that
was measured in them. It may still discharge, since the load was served somehow, and that errs on the safe side.

**What is left.** Units and ties continue from whatever was filled in, as nothing says what they really did. PyPSA's storage units do not
charge either, and an own solver is told of those periods. A PyPSA `Store` and a model file's stores can still charge in them.

**Tests.** `tests/area/model/test_unplanned.py`, `tests/adapter/test_passed_periods.py`, `TestAreasAreToldWhichOpenPeriodsHavePassed`.
