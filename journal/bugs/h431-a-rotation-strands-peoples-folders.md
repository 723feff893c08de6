# H431: after a rotation, no person's folder could catch up

**Found by** an independent test of the operator's tools.

**How it showed.** `party status FOLDER` failed for good, with "it is not signed by this party's authority".

**Cause.** The folder offers its trust file, which the retired authority had signed.

**Fix.** A replica recognises its own file's ancestors by their digests, whoever signed them. It never adopts one, so this costs nothing.

**Test.** `test_a_persons_folder_catches_up_after_a_rotation`
