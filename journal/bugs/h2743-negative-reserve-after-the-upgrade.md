# H2743: the upgrade stopped every run for a negative reserve

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** 33868b8a planned a file with a reserve of -0.001 MW. Once that area was upgraded, every run was
refused.

**Cause.** A new check of files also applied to those in force.

**Fix.** A negative reserve counts as 0, as it did, and loading such a file says so.

**Test.** `test_a_file_with_negative_reserves_goes_on_being_planned_with_a_remark`.

The script that showed it upgrades one area alone, which the new border protocol no longer allows, so it cannot tell.
