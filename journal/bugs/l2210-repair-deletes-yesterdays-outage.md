# L2210 and W2422: a repair changed an outage that was long over

**State:** fixed.

**Found by** an independent test of the core under faults, and an independent test of what a run continues from.

**How it showed.** After the last known horizon had ended, `outage --over` also deleted yesterday's finished outage
(L2210), and with `--until` extended it (W2422). An empty store opened full.

**Cause.** The client took a horizon that had ended for a study of past days, whose present is period 0.

**Fix.** The gateway tells the client the present, and keeps the time that any dropped outage has lasted. See [the
present](../the-present.md).

**Test.** `test_a_repair_in_a_lapse_leaves_yesterdays_outage_alone`, and
`TestADroppedOutageKeepsTheTimeThatItHasLasted`.

**Cost.** A mistaken trip needs `--over` with an `--until` at its beginning, which the command prints.
