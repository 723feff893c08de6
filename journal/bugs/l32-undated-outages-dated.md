# L32: `tieline outage` dated a unit's other outages, which then stopped repeating

**State:** fixed.

**How it showed.** A tester suspected it from the code, and a developer tried it on a local cluster. An outage was recorded by period, and the study was then given a start time. Recording another outage of that unit
tied the first to the hours of the latest horizon, although [an outage without a date](../../docs/real-state.md#record-an-outage) is repeated in every horizon.

**Cause.** The command converts the unit's outages to times in order to compare them, and it stored the converted ones.

**Fix.** An undated outage that the command does not name is stored as it was. One that is recorded again with its present hours still gets that date, as the guide advises.

**Tests.** `test_a_change_leaves_the_other_undated_outages_to_repeat` failed first, for stated and for recorded outages. `test_an_undated_outage_gets_its_date_when_it_is_recorded_again` guards the exception.

**Cost.** None.

**A second reader** gave a study with an undated outage a start time, on a local cluster, and then recorded two other outages of that unit and ended one. The first stayed undated, and the unit was off in the same periods after each of two rolls.
It could still be ended by its period. To shorten it with `--over --until` gives it the date of the latest horizon, since the command then names it. Nothing else was found.
