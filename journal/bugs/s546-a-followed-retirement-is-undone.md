# S546: an old card undid a retirement that was only followed

**State:** fixed.

**Found by** reading [S484's fix](s484-a-followed-revocation-is-taken-back.md), and then shown on real processes.

**How it showed.** An area retired its old authority, and the coordinator followed that. The service then admitted a card with a higher serial, from a copy of `party/` made during the rotation.
A certificate of the retired authority was served again.

**Cause.** The authorities came from the card with the highest serial alone.

**Fix.** No rotation goes back. So while the admitted card has two authorities, any signed card that has the second and not the first retires the first, whatever its serial.
That card is kept beside the latest, and never goes for room.

**What stays the service's choice.** If it admits a card from before the rotation, the old authority is the only one on it, and is trusted. That is how an area returns that has lost its new key.
A retirement that it has admitted itself [lasts too](s572-an-admitted-retirement-is-undone.md).

**Cost.** One more card for each area, until the service admits the end of the rotation.

**Tests.** `test_a_followed_retirement_outlasts_the_admission_of_a_card_from_an_old_copy` failed first. `TestAFollowedRetirementOutlastsACardThatOmitsIt` has other orders and serials.
