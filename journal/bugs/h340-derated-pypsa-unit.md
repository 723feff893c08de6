# H340: a derated PyPSA unit stopped every run

**Found by** an independent test of the connectors.

**How it showed.** A unit at 260 MW, with a ramp limit, was revised to 100 MW. No agreement existed.

**Cause.** Its ramp had to start from the published output, which its new range could not be reached from.

**Fix.** If the range excludes the published output, the first step may be as large as it must. A committable unit whose maximum
has become 0 trips. One that jumps is solved by PyPSA's own model for that run, which is slower.

**Test.** `test_a_unit_that_is_derated_jumps_into_its_range`.
