# H212: a row with an opening variable was never past

**Found by** an independent test of the connectors.

**How it showed.** A model had periods 1 to 8 and a fixed `lake_0`. After its inflow was revised, the run from period 4 was
refused.

**Cause.** A variable outside the periods counted as one of the last period, so its row went on binding.

**Fix.** An opening variable keeps no row open. If the model leaves it free, it keeps its published value.

**Test.** `test_the_row_of_an_opening_variable_is_past_once_its_period_is`.
