# W28: `check` blamed a result for a malformed base

**State:** fixed.

**How it showed.** If the flows in `--base` had too many or too few periods, `tieline check` ended with a traceback and status 1, which means that the result is invalid. Some that were too short were filled with zeros.

**Cause.** The lengths of the result's flows were checked, but not those of the base's.

**Fix.** Such a base is bad input, and the error names the tie.

**Test.** `test_a_base_with_another_number_of_periods_is_bad_input`, whose three cases failed first.

**Cost.** None.

**A second reader** gave `tieline check` seven more malformed bases: flows that were empty, not numbers, not a list or of an unknown tie, and plans with a period too few or too many. Each exited 2 and named the field.
