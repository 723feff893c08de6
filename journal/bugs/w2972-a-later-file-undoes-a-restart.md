# W2972: a longer minimum down time undoes a restart that has happened

**State:** open.

**Found by** a second reader of the changed tests, in the worker's code. It was not run on a cluster.

**How it showed.** A unit was out in period 1 and restarted, and a version had it at 300 MW in period 6. A new file then raised its minimum
down time from 3 to 10. The run from period 7 took it for off, and gave it 0 MW, although it ramps by 100 MW. Release 33868b8a gives
400 MW. The built-in format and PyPSA's are alike.

**Cause.** [The replay](../one-replay.md) follows kept periods with the minimum times of the file in force, also where a published plan has already begun from
the restarted unit. A case of `test_a_pypsa_generator_that_was_left_out_rests_from_its_last_stop` showed that, and its expectation was changed.

**Fix.** None yet. A measurement of the unit gives the right state. That case must get its old expectation back with the fix.

**Test.** `test_a_longer_minimum_down_time_does_not_undo_a_restart` is expected to fail.
