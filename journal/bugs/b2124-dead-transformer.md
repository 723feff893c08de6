# B2124: a dead transformer became an operator

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** The grid got an area `main`, whose one bus was a star point.

**Cause.** Every three-winding transformer got a bus, which had no neighbour to take a label from.

**Fix.** One that reaches no bus gets none, and its windings are named as left out.

**Test.** `test_dead_equipment_makes_no_operator_and_no_tie` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
