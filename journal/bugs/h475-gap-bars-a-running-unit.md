# H475: after a gap of an hour, a running unit is taken for off

**Found by** an independent test of the fix of H452.

**How it showed.** Coal had run for 16 hours, and was barred for 7, so the run was refused. It happens with pglib-uc and PyPSA files.

**Cause.** A unit that had had the time to switch took its file's state, with a down time that was a day old.

**Fix.** That of [W476](w476-gap-starts-a-cold-unit.md): the unit keeps its status, and the run may begin from any output that it can have reached.

**Test.** `test_a_short_gap_does_not_bar_a_running_unit`, which failed before.
