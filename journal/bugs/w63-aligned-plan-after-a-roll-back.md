# W63: After a roll-back, a worker could not read a plan that was aligned to the day

**State:** fixed.

**How it showed.** An independent tester of the operator's tools found it. A worker of this release planned a horizon that began off midnight, and was then replaced by one of 5489f1a. A day's slots were refused.
The next run from period 0 started from the file's initial conditions, and broke a unit's ramp limit.

**Cause.** [B12's fix](b12-present-period.md) added `initial.aligned_to_day` to such plans, and the earlier release rejects an unknown field.

**Fix.** The field is written as `x-aligned_to_day`, which the earlier release takes for a comment. Both names are read.

**Test.** `test_the_plan_says_how_to_check_it` has one more line, which failed before the fix.

**Cost.** The field's name in a result.

**A second reader** reran the finder's script on the fix, with a real worker of 5489f1a. All seven slots committed, and the unit kept its ramp limit throughout.

## Tests that no longer exist

- `test_the_plan_says_how_to_check_it` has given way to `test_a_plan_says_how_to_check_it`.
