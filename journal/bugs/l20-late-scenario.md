# L20: a scenario that was held up outlasted a load without it

**State:** fixed.

**How it showed.** A party's `tieline load` ended with an unknown outcome, because its request for a new scenario was held up. The next `load`, of a folder without
that scenario, succeeded. Then the request arrived, and the coordinator had the scenario, or the area its patch. The same held at both kinds of group.

**Cause.** A load deletes the scenarios that it sees. It made no request about this one, so nothing stood between that request's mark and its arrival.

**Fix.** `ConfirmFiles`, with which such a load ends, now stops every earlier request that loads a scenario or a patch, except a revised one, which no load deletes.
The client then looks once more, for one that arrived just before.

**Tests.** `test_a_scenario_that_was_held_up_does_not_outlast_a_load_without_it`, whose four cases failed first, and `test_a_load_does_not_stop_a_revised_patch`.

**Cost.** One more read in each load. A scenario that somebody loads just as another load ends may be rejected, with the advice to repeat it. This holds once the group's replicas have been upgraded.

**A second reader** ran `load` beside two `run --scenario` of new scenarios, each party's own `load` followed by a run, and six pairs of simultaneous loads by one party. No command failed.
