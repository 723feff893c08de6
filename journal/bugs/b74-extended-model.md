# B74: A model file that was extended day by day stopped every run on its third horizon

**State:** fixed.

**How it showed.** An independent tester of the connectors found it, without any fault. A model with a `start` and a budget over all its periods was replaced by a longer one before each roll. The third run was refused with `no published plan covers the model's first 8 periods`.

**Cause.** A plan carried the past of a budget only if the model already reached beyond the horizon, or further back than one plan. The second day's did neither.

**Fix.** Any model with a `start` carries it, since it may be replaced by a longer one.

**Test.** `test_a_model_may_be_extended_by_a_horizon_at_a_time`, which failed before the fix.

**Cost.** The intraday plans of such a model have a series under `history/` for each past variable that still binds.

**A second reader** reran the finder's script on the fix, and it passed. A model with a budget and a lake was then extended over four horizons on a real cluster, with three intraday runs in each, out
of order. All 16 runs committed, kept the budget and passed `tieline check`, and the first model passed `tieline conform`.
