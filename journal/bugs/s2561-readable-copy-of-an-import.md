# S2561: An import left a copy of the network that everybody could read

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** `.imported/areas/north.json` had mode 644, and so had the area's own file after a first import.

**Cause.** `write_whole` never asked for a private file.

**Fix.** It always does now, and a study's files go through `write_in_study`: see S2551. PyPSA's `write_area` and the
units' table are private too.

**Test.** `test_what_is_imported_of_an_area_is_private`.

**Cost.** As for S2551.
