# S344: a restored folder's first `revoke` succeeded without having heard from the replicas

**Found by** an independent test of [the fixes to `party/`](../the-replicas-word.md), before any release had them.

**How it showed.** It exited 0, and the holder's current key still worked.

**Cause.** It asked with its own outdated certificate, and took up its renewal only afterwards.

**Fix.** The renewal comes first. If the group answers only after a revocation was signed, the command asks again and revokes what it then learns.

**Test.** `test_a_backup_from_within_a_rotation_takes_up_its_renewal_before_it_asks`.
