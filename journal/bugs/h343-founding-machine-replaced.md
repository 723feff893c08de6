# H343: replacing the machine on which `party/` was founded locked that folder out

**Found by** an independent test of [the fixes to `party/`](../the-replicas-word.md), before any release had them.

**How it showed.** `move` exited 4, and so did every later command.

**Cause.** The folder's own key bore that machine's mark, and was rightly revoked with it.

**Fix.** The folder gets a new key first.

**Test.** `test_the_partys_own_key_is_replaced_if_it_was_made_on_the_machine`.
