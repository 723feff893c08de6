# W628: a grid bus passed for a forebay

**Found by** an independent test of the fix of W478, which had caused it. **State:** fixed.

**How it showed.** An intraday run on unchanged data ended a lake at 1,600 MWh, where its final level was 3,000.

**Cause.** A link between two grid buses counted as a second outlet behind a poor turbine. So each MWh through that turbine excused two.

**Fix.** A link that begins in the grid is no outlet of a store.

**Test.** `test_a_grid_bus_is_no_forebay` failed first with PyPSA's own model. The original case ends at 3,000.

**Cost.** No format changed. Its time was not measured.
