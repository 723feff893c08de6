# H495: a drill's copy of `party/` changes the real group

**State:** open.

**Found by** an independent test of the operator's tools, as a lead.

**How it showed.** `party move` in a copy of the folder, meant to put a replica on a test machine, revoked the real replica.

**Cause.** The copy has the authority's key and the real addresses, and every command publishes there.

**Why it stays.** The same files, command and network are the runbook's way to replace a stolen machine after `party/` was lost. There the change must reach the replicas, or the thief stays in.
No rule can do both, and a folder's path or machine is no evidence, since a backup is restored elsewhere too. It takes a person's word, as in a new command that marks a copy as a drill's.
Until then a drill needs a network of its own, as the runbook says.

**Test.** `test_a_drills_copy_of_the_folder_leaves_the_real_group_alone` is expected to fail.
