# B1: tomorrow's model file stopped today's runs

**State:** fixed.

**How it showed.** An LP or MPS model had to end where the horizon did, so once tomorrow's was loaded, every intraday run was refused.

**Cause.** The adapter had no meaning for periods beyond the horizon.

**Fix.** A model with a `start` may go on. Its later variables cost nothing, and their rows still hold. We did not drop those rows, because a budget over both days would have gone with them.

**Test.** `test_a_model_that_covers_tomorrow_serves_today`.

**Cost.** The whole model is solved in each request, and each later variable is a series of the plan, since the check needs its value.

**A second reader** ran intraday runs on the second day, and a model that starts at noon, which worked. A model of more than two horizons stopped every run once its start lay over a horizon back.
Plans now carry the past variables of rows that still bind, as series under `history/`. `test_a_model_serves_more_than_two_horizons` failed before that.

**A third reader** rolled 76 random models of up to five horizons by uneven steps, with intraday runs between. No run failed, and what was committed kept every row that spans horizons.
