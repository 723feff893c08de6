# W2114: a spare open line turned an export into 0

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** 200 MW over the closed line were fixed at 0.

**Cause.** pypowsybl pairs any two lines at a node, and then ignores its injection.

**Fix.** Lines of one side are parted again where the node has an export, which the closed ones share.

**Test.** `test_an_x_node_keeps_its_export_with_a_second_line` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
