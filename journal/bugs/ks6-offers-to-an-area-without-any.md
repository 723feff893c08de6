# KS6: the others' offers went to an area that shared none

**Found by** a review of the limits that the manual only stated.

**How it showed.** An area without `share_offers` was sent its neighbours' supply curves.

**Cause.** The area with the first turn was not asked for an offer beforehand, so the coordinator learnt of its refusal only from the answer to the bids.

**Fix.** Every area is asked first, and one without an offer loses its turn.

**Cost.** One more call in some attempts, beside the others of the same round.

**Test.** `TestAnAreaThatSharesNoOffersIsSentNone`
