# H494: `revoke --superseded` cut off a worker that had not accepted its grant

**State:** fixed.

**Found by** a reading of the command.

**How it showed.** A running worker's key was revoked as soon as another had been signed for it.

**Cause.** Only replicas were checked for an older key in use.

**Fix.** Connected workers are checked too. Once a replica has seen a worker's new key, the old one can be revoked even while it is in use, since that may be by a thief.
A worker takes a few seconds to notice its new certificate, so the command waits for up to six before it refuses.

**Test.** `test_a_running_worker_keeps_its_key_until_it_has_accepted_the_next` failed first, on real processes.
