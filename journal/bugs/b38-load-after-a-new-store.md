# B38: `load` skipped a gateway that had a new store

**State:** fixed.

**How it showed.** After `tielined init` had given a local cluster's gateway a new store, `tieline load` said that all was up to date, and the area still had no file.
If its operator then loaded one with `revise`, the area still lacked the study's patches.

**Cause.** The digests in the cluster's folder say what was sent, and `load` took them for what the gateways hold.

**Fix.** `load` asks each gateway. One without a file gets the study's, with a warning. A scenario is loaded again if a gateway lacks the study's patch for it. A revision stays.

**Test.** `test_a_load_gives_a_gateway_with_a_new_store_what_it_lacks`, whose two cases failed first.

**Cost.** Two more requests to each gateway in a `load`. `up` and `run` still go by the digests, and `status` names an area that has no file.

**A second reader** gave a gateway a new store before `up`, `run`, `run --scenario`, `revise`, and a `load` or `up` with an edited grid. `up` and `run` are safe with the digests: the new store has accepted no ties,
so every run is refused at once and names `tieline load`. Another area's revised patch stayed in force.
But a `load` accepted the ties before it looked for lost patches. If it was interrupted between the two, a scenario committed without the area's patch.
It now looks first (`test_an_interrupted_load_lets_no_scenario_run_without_a_new_stores_patch`, which failed first).

**A third reader** found the same gap in an operator's own `load`: interrupted after the file, it left a new store on which a scenario committed without the area's patch.
A gateway that has not accepted `grid.json` now does so after its patches (`test_an_operators_interrupted_load_lets_no_scenario_run_without_its_patch`, which failed first). That costs one more request.

**A fourth reader** interrupted an operator's `load` of a new store at its first patch, at the acceptance and at its end, and then repeated it twice. Nothing was accepted before the patches were there, and the file stayed at revision 1.
A bad scenario and a grid without the area left the store empty. By reading, the gateway rejects no ties that the client's own check has passed, so the later acceptance cannot turn a partial load into status 2.
The order is only for a store that has accepted nothing. One that was first given the public files alone accepts before its patches, like any other.

**A fifth reader** showed that gap: after the public files and an interrupted `load`, a scenario committed without the area's patch.
To accept each scenario's ties after its patch would not close it, because the ties of `grid.json` count for every run, and no request withdraws them.
So a store that has accepted ties but has no file now gets its patches first and its file last. Until then a run is rejected as bad input, since the area has no file.
The test is `test_an_interrupted_load_after_the_public_files_lets_no_scenario_run_without_its_patch`, which failed first. An operator's `load` now fetches the area's file once more.
A store that already has both ties and a file, even if from `revise`, answers with the patches that it holds, before a `load` and during one. To a gateway, a scenario without a patch leaves its area unchanged. That is [B67](b67-interrupted-load-of-a-used-store.md), which is open.

A sixth reader read that last change, found no fault, and saw its test fail without it.

## Tests that no longer exist

- `test_an_interrupted_load_after_the_public_files_lets_no_scenario_run_without_its_patch` and `test_an_operators_interrupted_load_lets_no_scenario_run_without_its_patch` were removed in a0571907, with [the new way of loading](../loading-a-folder.md).
