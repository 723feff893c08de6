# H395: on a local cluster, a dispatcher could not load a new folder of public files

**Found by** an independent test of [the rule of descent](../what-a-folder-descends-from.md), before any release had it.

**How it showed.** Straight after `up`, the load of an edited `grid.json` exited 2.

**Cause.** A folder without a lineage descends from nothing.

**Fix.** With a local cluster's own dispatcher's keys, such a folder replaces what the cluster's study loaded, and a copy is saved. It replaces nothing that another folder loaded.

**Test.** `test_a_local_dispatchers_new_folder_succeeds_only_the_clusters_own_study`. `test_acceptance.py` is as it was before the rule.
