# W465: after a return, the next run continued another plan than the area had followed

**Found by** an independent test of [the fixes to frozen plans](frozen-plans.md).

**How it showed.** A gateway was down when its new plan departed. A missed version got that plan, and the area followed it after its return. The next run stated the old one as `followed`, and spent a store twice.

**Cause.** An outdated plan never counted as followed, even once the latest version had it. A first fix counted it whole, although nobody could read it before the return.

**Fix.** When the last missed version gets such a plan, the gateway's leader records a *switch*: the old plan's periods that have ended, and then the new one's.
Runs and later plans continue that record. The gateway knows no model, so the worker carries each store's level across the switch, within its limits, and PyPSA's budgets and minimum times too.

| Option | Verdict |
|---|---|
| Continue the old plan if the run keeps no period after the return | It is exact, but a run nearly always keeps the period of the return. |
| Give the version a plan that continues the old one from the return | It publishes open periods on older files, which was W370. |
| Join the series, and no more | The last kept level is still the new plan's, so nothing is gained. |
| **Join them, and carry the totals** | Chosen. |

**Costs and limits.** Only the leader knows the coordinator's time, so that version's plan can be read up to half a second later. No validator has confirmed the joined plan, so a run that keeps
the switch cannot hold the area until it has voted with a worker. An operator's own solver gets the joined series, and must derive its levels from its powers.
The plan for the next roll stays the new plan's, until the area plans again.

**Tests.** `TestAnAreaThatHasReturnedFollowsItsLatestVersion`, `TestAMissedVersionIsNotFollowedBeforeTheAreaReturns`, `TestALaterPlanContinuesWhatAnAreaDidBeforeAndAfterItsReturn` and `test_switched_plans.py`.
