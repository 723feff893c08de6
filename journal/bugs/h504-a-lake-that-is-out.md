# H504: the outage of a PyPSA store shut out its river

**Found by** an independent test of the clients and connectors.

**How it showed.** A lake whose river gives more than its turbine takes was recorded as out. The run was refused, with the word that no agreement exists. So was one with a cyclic store that had a minimum and a standing loss, and was out all day.

**Cause.** An outage fixed the store's power at zero, which forbids inflow too. And a leaking store that cannot charge closes its cycle only when it is empty.

**Fix.** A store that is out takes the inflow that must reach its bus and that nothing else there can take. The cyclic store loses its minimum. Both change only what was infeasible.

The test also expected the turbine to stop. It does not: on the same pattern, the outage of a gas store would stop the plant behind it, and that of a battery the solar farm beside it. The adapter's manual says so now.

**Tests.** `test_a_lake_that_is_out_keeps_the_inflow_that_its_turbine_cannot_take`, `test_a_leaking_cyclic_store_may_be_out_all_day`.
