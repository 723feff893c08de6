# KS7: the coordinator let in a holder whom an area had revoked

**Found by** a review of the limits that the manual only stated.

**How it showed.** A revoked operator could use the coordination service until its staff admitted the area's new card.

**Cause.** Gateways followed the service's signed card, but nothing went the other way.

**Fix.** One rule serves both ways: a node takes the revocations of any partner's later card that the admitted authority has signed. A gateway sends its card when a probe's answer
shows that the coordinator lacks it. New authorities are still admitted by hand.

**Cost.** Each such card is a write and an audit entry at the coordinator, so an area may send 100 at once and then one a minute. A trust file that an earlier release signed has no card, until the area's next change.

**Test.** `test_a_person_whom_an_area_has_revoked_is_shut_out_of_the_service`
