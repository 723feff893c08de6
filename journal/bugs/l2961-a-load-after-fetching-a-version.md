# L2961: a load undid `revise --back-to` after a version's files were fetched

**Found by** an independent test of the fix of [L2155](l2155-load-undoes-going-back.md). **State:** fixed.

**How it showed.** After `files --version 1 --overwrite` into the study, `load` put the undone forecast back, and deleted the service's scenarios.

**Cause.** Only the command noted a fetch, and only without a version. The Python client never did.

**Fix.** Both always note it. A fetched file that is not the one in force is then left alone, as the manual says of a version's files.

**Test.** `tests/cluster/test_loads_after_a_fetch.py`.
