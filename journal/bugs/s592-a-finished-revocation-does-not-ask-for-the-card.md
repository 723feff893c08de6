# S592: a revocation that was finished while publishing did not ask for the card

**State:** fixed.

**Found by** an independent test of [S567's fix](s567-a-renewed-old-key-passes-for-the-new-one.md) and its companions, on real processes.

**How it showed.** A lone replica returned while a blind `--superseded` was publishing. The command revoked its old key and exited with status 0,
but did not say to send the card. An area's Python clients went on accepting that key. Before the fix of S569, the command had exited with status 4.

**Cause.** The line about the card was brought up to date, but never added.

**Fix.** It is printed whenever finishing the revocation has changed the card. Any other command that finishes one, such as `party status`, says so on its standard error.

**Cost.** None.

**Tests.** `test_a_revocation_that_is_finished_while_it_is_published_asks_for_the_card` and `test_a_revocation_that_a_later_command_finishes_asks_for_the_card`.
