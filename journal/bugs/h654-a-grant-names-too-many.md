# H654: a grant by a slow clock could outgrow a certificate

**Found by** an independent test of the fix of S638, which had caused it. **State:** fixed.

**How it showed.** After 147 keys within an hour, a grant by a clock an hour behind gave a chain of 11,176 bytes. The replica did not start again, since the limit is 8,192.

**Cause.** A grant named every earlier one whose time was ahead of its own.

**Fix.** It names the newest, and the 16 latest of those.

**Test.** `test_a_grant_by_a_clock_that_is_behind_many_others_names_few` failed first. The original chain now has 7,638 bytes.

**Cost.** A copy that knows only some of more than 16 such grants may order them wrongly, as in S648.
