# H475: after a gap of an hour, a running unit is taken for off

**Found by** an independent test of the fix of H452.

**How it showed.** Coal had run for 16 hours, and was barred for 7, so the run was refused. It happens with pglib-uc and PyPSA files.

**Cause.** A unit that has had the time to switch takes its file's state, with a down time that is a day old (`_after` in `gap.py`, and `History.periods_on`).

**Still open.** No fix has been run. Two were weighed. To keep the last state through every gap brings back H452. To keep it through short gaps only needs a threshold. The rule would be to let the run choose any state that the unit can reach in the gap, which needs new first rows in each model and in the validator.

**Way around.** Load a file that begins after the last horizon ended, with the units' true state.

**Test.** `test_a_short_gap_does_not_bar_a_running_unit` is expected to fail. It passes without the gap.
