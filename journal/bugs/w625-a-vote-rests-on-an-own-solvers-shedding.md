# W625: a PyPSA area kept its standing vote on a plan that shed load

**State:** fixed for shedding that PyPSA or a model file names as such.

**Found by** an independent test of the connectors.

**How it showed.** After a trip, a version committed in which an absent area exported 100 MW while it shed 100. It did so even with an idle unit that could have served that load.

**Cause.** A vote knew shedding only as a plan's `shed_mw`, which no own solver's plan has. So the first plan passed, and no other unit commitment was tried.

**Fix.** The adapters say which series are shed load, by the rule of names that already capped the price of a missed level. Each plan notes them as `x-shedding`, and `Plan.shortage` adds them up.
A stored plan without the note is read with the new plan's, so what it already shed does not count as more.

**Not chosen.** To write `shed_mw` into such a plan. A gateway compares every series of two plans, so a stored plan's past would have seemed to change. Nor does a unit count merely for being very dear, since a real peaking unit would then revoke votes.

**What remains.** An engine or class of the operator's own, and a model file that calls it something else, cannot tell. Their votes can still rest on shedding. `test_no_vote_rests_on_shedding_under_another_name` is expected to fail.

**Cost.** A model file with such a name has its power series worked out once for each run. The time was not measured.

**Test.** `test_no_vote_rests_on_an_own_solver_shedding_more_load` and `test_a_pypsa_area_starts_a_unit_before_it_sheds_load` failed first.
