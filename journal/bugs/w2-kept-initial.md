# W2: A kept plan was published with the old file's initial conditions

**State:** fixed.

An operator corrected a unit's `time_down_t0`. A run from period 0 found that the plan still stood, and published it byte for
byte, with its old `initial`. Later runs prefer that record to the file, and started the unit inside its minimum down time.

A kept plan is now published with the `initial` against which the validator checked it (`standing_json`), by integer-only areas too.
A held area's plan needs no such care, since its files must be unchanged.

**Test:** `test_a_kept_plan_is_published_with_the_initial_conditions_that_it_was_checked_for`. **Cost:** such a plan is written out again.

**A second reader** read the fix, and played the chains listed under [W1](w1-carried-state.md), whose events include a corrected initial state. Nothing was found.
