# H2747: An interrupted `party setup` left a group without a store

**State:** fixed.

**Found by** an independent test of the operator's tools.

**How it showed.** Repeated, it said that every replica had joined, and `party invite` then founded no store.

**Cause.** The replica's certificate was marked as unused only after the workers' had been signed too.

**Fix.** The mark is written before the certificate, and names it, so that no other of the same number passes for
unused.

**Test.** `test_an_interrupted_invitation_leaves_a_replica_that_has_never_run` fails each write in turn.

**Cost.** None.
