# B2424 and B2702: `--from-period` changed closed periods without a warning

**State:** fixed.

**Found by** an independent test of what a run continues from.

**How it showed.** With a gate closure of two hours, a run from the period under way changed three closed periods, and
warned of nothing.

**Cause.** The warning counted only the periods that had ended.

**Fix.** It counts by `ClosedPeriods`, as the default first period does, and again as the run is decided.

**Test.** `TestARunThatIsToldToChangeAClosedPeriodWarnsOfIt`, and
`TestARunThatWasToldItsFirstPeriodWarnsIfThatClosesMeanwhile`.
