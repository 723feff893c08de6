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
