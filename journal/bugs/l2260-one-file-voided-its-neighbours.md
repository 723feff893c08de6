# L2260: One lost file made a restore give up ten versions

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** An area's archive had lost version 7. The coordinator and that area's neighbour were restored, and
ten other versions became void, although the area still served them.

**Cause.** `recall` read 32 versions at once, and without the archive if any failed. Two more places had the same fault.
A restored area stopped reading its archive at the first gap, and a restored coordinator distrusted the archived version
after a lost one.

**Fix.** Each version is read by itself, and one that has been given up no longer makes the restore wait. A restored
area looks 32 versions past a gap. The coordinator takes an archived version whose certificate names the one before. A
read that hangs still ends the reading for that step, since each costs 3 s.

**Test.** The first two in `sim/lost_files_test.go`.

**Cost.** A restored area looks for 32 files that do not exist.
