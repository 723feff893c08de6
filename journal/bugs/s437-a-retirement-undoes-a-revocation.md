# S437: an area's `party retire` let a revoked person back into the service

**Found by** an independent test of [KS7's fix](ks7-revocations-stop-at-the-border.md), which had caused it.

**How it showed.** The person read the area's flows at the coordinator again, until its staff admitted the last card.

**Cause.** An area's card omits what it had revoked under a retired authority. The coordinator followed that card, but kept the authority.

**Fix.** It follows the retirement too. This costs nothing.

**Test.** `test_a_revocation_outlasts_the_retirement_of_its_authority`
