# H536: a roll is refused if limits use an opening without a number

**Found by** an independent test of the fixes to model files and gaps. **State:** open.

**How it showed.** With `lake_init - lake_t <= 500`, the error asks for the name `lake_0`, which works.

**Cause.** Such rows do not show whether they mean the opening or a constant.

**Fix.** None. To take it for a constant caused [W523](w523-limits-by-an-old-opening.md), and to take it for the opening caused [W451](w451-capacity-taken-for-the-opening.md).

**Test.** `test_a_drawdown_counts_from_each_days_opening` is expected to fail.

**Also open.** `on_init` beside `start_init` is refused with the same advice if two rows of the next period fit each. `test_a_named_status_and_start_are_told_apart` is expected to fail.
