# H527: a PyPSA generator went on from before its outage in a gap

**Found by** an independent test of the fixes to model files and gaps. **State:** fixed.

**How it showed.** Coal that is not committable, with a ramp of 30 MW, came back at 300 MW, or the run was refused.

**Cause.** The outage only shortened its time to ramp.

**Fix.** It ramps from zero.

**Test.** `test_what_has_no_status_rises_from_zero_after_an_outage_in_the_gap`.
