# B38: `load` skipped a gateway that had a new store

**State:** fixed.

**How it showed.** After `tielined init` had given a local cluster's gateway a new store, `tieline load` said that all was up to date, and the area still had no file.
If its operator then loaded one with `revise`, the area still lacked the study's patches.

**Cause.** The digests in the cluster's folder say what was sent, and `load` took them for what the gateways hold.

**Fix.** `load` asks each gateway. One without a file gets the study's, with a warning. A scenario is loaded again if a gateway lacks the study's patch for it. A revision stays.

**Test.** `test_a_load_gives_a_gateway_with_a_new_store_what_it_lacks`, whose two cases failed first.

**Cost.** Two more requests to each gateway in a `load`. `up` and `run` still go by the digests, and `status` names an area that has no file.
