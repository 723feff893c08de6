# B78: A must-run unit that could not start stopped every intraday run after its outage

**State:** fixed.

**How it showed.** The second reader of [W58](w58-must-run-between-outages.md) found it, without any fault. A must-run unit's minimum was above its start-up limit. Once its outage was past, every intraday run went on confirming until its deadline.

**Cause.** The model left the unit off, since it cannot start. The validator excused that only while an outage lay in the open periods, and so rejected the only plan there was.

**Fix.** In a run that continues a version, the validator excuses a unit that is off and cannot start, as the model does.

**Test.** `test_a_must_run_unit_that_cannot_start_stays_off_once_its_outage_is_past`, which failed before the fix. The reader's script now passes.

**Cost.** None.

**A second reader** found on a real cluster, at 0a3ec2df, that a minimum of 33.333 MW with a start-up limit of 33.33 still had a run confirm until its deadline, even from period 0. The model took the unit for unable
to start, and the validator, with its wider tolerance, did not. Both now use 0.001 MW, and at b5760b04 the case committed.
