# W476: after a gap of an hour, a cold unit begins at full power

**Found by** an independent test of the fix of H452.

**How it showed.** A unit that could reach 150 MW was committed at 500 MW in period 0. It happens with pglib-uc and PyPSA files and, by reading, with model files.

**Cause.** `_after` in `gap.py` gives a unit that starts in the gap its file's output, without the start-up limit or ramps. `History` frees every output, however short the gap.

**Still open.** No fix has been run. A cap on the output in `_after` would mend only pglib-uc files, and would still assume a start that nobody planned or paid for. It needs the same rule as [H475](bug-h475-gap-bars-a-running-unit.md), and has the same way around.

**Test.** `test_a_cold_unit_gives_no_more_than_it_can_reach_in_a_gap` is expected to fail. It passes without the gap.
