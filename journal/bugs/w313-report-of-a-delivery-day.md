# W313: the report of a delivery day mixed two spans

**Found by** an independent test of the clients.

**How it showed.** `client.report(client.day(...))` set a whole horizon's cost against one day's income: a gain of -7,200 for 21,600.

**Cause.** A day is a `Schedule` too, and was joined to its last version's whole plan.

**Fix.** It is refused, with what to give instead. A day's hours come from several plans, each with its own starting state, so going alone has no meaning for it.

**Test.** `test_a_report_of_a_delivery_day`.
