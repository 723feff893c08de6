# B9: `down` reported success with every node running

**State:** fixed.

**How it showed.** It happened if `nodes` was a link, or if the cluster's folder had been renamed.

**Cause.** Nodes are found by the path in their command line. Only one side of the comparison followed links, and that
path does not follow a renaming.

**Fix.** Both sides follow links, and a node that runs in its own folder is known by that folder's present name.

**Test.** `test_down_finds_nodes_behind_a_link_and_in_a_renamed_folder`.

**Cost.** None.

**A second reader** renamed a running cluster's folder, moved `nodes` out of it, and gave `down` a link to it. Every node stopped.
