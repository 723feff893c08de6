# S484: a revocation that was only followed is taken back by a card from a backup (open)

**Found by** an independent test of [S439's fix](bug-s439-a-later-card-takes-a-revocation-back.md). Its controls did not finish.

**How it showed.** A revoked operator was served again, once the service had admitted a card from the area's older copy of `party/`.

**Cause.** A node keeps only a partner's latest card. The service's own folder keeps what admitted cards revoked, but never sees those that are only followed.

**Fix.** None yet, for want of time. The replicas could keep each followed card whose revocations a later one omits. A revocation holds if its card has been admitted by hand.

**Test.** `TestAFollowedRevocationOutlastsACardThatOmitsIt` is expected to fail.
