# B71: The Egret example crashed on a unit that cannot start or stop

**State:** fixed.

**How it showed.** An independent tester of the clients and connectors found it. A patch raised a unit's minimum above its start-up limit. The built-in solver committed the next run, and with the Egret example it was refused.

**Cause.** In pglib-uc such a limit forbids a start, or a stop. Egret rejects it.

**Fix.** The example gives Egret a minimum down time, or up time, that lasts beyond the horizon instead.

**Test.** `test_a_unit_whose_minimum_is_beyond_its_limit_cannot_switch`. Both cases failed before the fix.

**Cost.** None.

**A second reader** compared the example with the built-in solver on real clusters, at 80f7596d. A raised minimum alone was planned alike. With an outage of that unit too, the example still crashed,
since the twin that runs until the trip kept its start-up limit. It also kept a dear unit on for the whole horizon, although its last output was within its shut-down limit, so that it could have
stopped at once.

**That crash is fixed too.** The twin of a unit that trips now has no start-up limit, since it never starts (`test_a_unit_that_cannot_start_may_still_trip` failed first).
A minimum up time cannot allow a stop in the first period alone, so the dear unit is still kept on. `test_a_unit_below_its_raised_minimum_may_stop_at_once` is expected to fail.

**A third reader** compared the example with the built-in solver on real clusters, at 0a3ec2df, for a raised minimum with an outage: of a cheap unit, a must-run one and a dear one. The unit's output was the same in all three.

**The rest is fixed** by constraints on the unit's status in place of the long minimum times. A stop in the first period is judged by the last output, and later ones by the minimum. The expected failure passes.
