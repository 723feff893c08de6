# W2104: two lines to one boundary node lost its export and its tie

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** 200 MW went nowhere, and the neighbour's half stayed a fixed flow.

**Cause.** The two lines were joined into one inner branch, without their injections.

**Fix.** The node becomes the operator's bus, with both lines and a half that begins there. A half that nobody completes
and that exports nothing makes no tie.

**Test.** `test_two_lines_to_a_boundary_point_keep_its_export_and_its_tie` in `tests/generate/test_import_accounts.py`.

**Cost.** An inner line through an X-node is now two lines with their own identifiers, so edits to the old one lapse at
the next refresh.
