# H2931: A renewal on a fast clock locked `party/` out

**State:** fixed.

**Found by** an independent test of H2741's fix.

**How it showed.** The folder took up its own renewal, which its clock held valid. With the true time, `party renew`
said that nothing was due.

**Cause.** Only old certificates were due.

**Fix.** One that the folder holds, and whose term has not begun, is due too.

**Test.** `test_a_folder_that_a_fast_clock_has_locked_out_renews_itself`.

**Cost.** None.
