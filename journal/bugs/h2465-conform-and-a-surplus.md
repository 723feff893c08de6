# H2465: `conform` failed a model whose supply may exceed demand

**Found by** an independent test of the clients and connectors.

**How it showed.** At a tie's `to` end, a model with `gas - export >= demand` was "not ready".

**Cause.** The test of the engine's check raised the flow by 1 MW, which at that end is an import that the model allows. A unit's minimum could leave the same room at either end.

**Fix.** It raises the export. If that is accepted, the check still passes provided that it accepts a vast import and rejects a vast export, as only such a model's does.

**Test.** `test_a_model_may_let_supply_exceed_demand`.
