# W210: a folder's patch landed on another day

- **Found by** an independent test of the clients.
- **How it showed.** `revise` had moved the file in force on by a day. A patch from the folder was then committed 24 hours late. The same held for a grid's patch.
- **Cause.** A patch was checked against its folder's file, but counted its periods from the one in force.
- **Fix.** `load` rejects a patch with lists or periods and no `start`, if the two starts differ. The coordinator checks that itself. A gateway cannot read a model, so the client checks, and the gateway stores the folder's start with the patch. A run is thus refused even if a revision came between the check and the load.
- **Test.** `test_a_folders_patch_is_not_put_on_another_day` in `tests/cluster/test_load_descent.py`, and the random histories in `internal/protocol/gateway`. `test_a_patch_does_not_move_on_with_its_file` had relied on the bug, and now updates its folder's file.
