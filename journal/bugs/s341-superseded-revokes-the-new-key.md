# S341: a restored `party/` revoked a holder's new key, and kept the replaced one

**Found by** an independent test of [the fixes to `party/`](../the-replicas-word.md), before any release had them.

**How it showed.** The holder had had two keys since the backup, and was enrolled before any other command.

**Cause.** The two keys were learnt afterwards, and numbered 1 and 2. The new one had 1.

**Fix.** A learnt certificate never gets a higher number than one that was issued after it.

**Test.** `test_a_key_that_an_old_copy_learns_of_does_not_supersede_a_later_one`.
