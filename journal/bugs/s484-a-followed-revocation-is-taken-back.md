# S484: a revocation that was only followed was taken back by a card from a backup

**State:** fixed.

**Found by** an independent test of [S439's fix](s439-a-later-card-takes-a-revocation-back.md).

**How it showed.** A revoked operator was served again, once the service had admitted a card from the area's older copy of `party/`.

**Cause.** A node kept only a partner's latest card. The service's own folder keeps what admitted cards revoked, but never sees those that are only followed.

**Fix.** A revocation counts if an admitted authority has signed it, whatever its card's serial. Beside the latest card, a replica's file and its group's store keep each other one that revokes
something more. They stay signed, so neither needs to be trusted. Replicas merge what they have, in any order. Addresses still come from the latest card alone, as retirements did until [S546](s546-a-followed-retirement-is-undone.md).

**Cost.** Only a card's owner can see which certificates have expired, so up to 128 KiB of earlier cards are kept for each partner. Beyond that the oldest go, which is [S548](s548-omitted-revocations-go-for-room.md).

**Tests.** `TestAFollowedRevocationOutlastsACardThatOmitsIt`, `TestAPartnersCardsTakeLimitedRoom` and `TestAGatewayRemembersTheCoordinatorsRevocationsThroughRestarts`.
`test_a_followed_revocation_outlasts_the_admission_of_a_card_from_an_old_copy` has the first case on real processes, and failed first.
