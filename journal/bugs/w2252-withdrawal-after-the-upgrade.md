# W2252: after an upgrade from 01ec76e4, a withdrawal changed nothing

**State:** the wrong answer is gone, but the run is refused where it could know better. That is H2760, which is open.

**Found by** an independent test of upgrades.

**How it showed.** A lake was measured at 900 MWh by mistake, and a roll counted that. After the upgrade the measurement
was withdrawn, and the next run still opened at 900, and not at 100.

**Cause.** That release's account has only the level after the step. Later code took that for the planned one.

**Fix.** The level before the step is in no plan that a run gets, so the converted checkpoint says that it is unknown.
While the measurement stands, nothing needs it. If it is withdrawn, the run is refused until the store is measured, and
says so. The operator who withdraws a level knows a better one.

**Test.** `test_a_level_that_the_first_accounts_did_not_keep_must_be_measured`.

The first script expects the run to commit at the planned level, and so cannot tell. That would need the plan from before
the roll, which a gateway gives to its workers only for plans of a still older format. The worker then takes its units' states from it, which would
undo a later release's measurements. So it would need a second use of that plan, and a copy that the archive leaves alone.
