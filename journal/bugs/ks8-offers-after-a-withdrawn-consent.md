# KS8: an open run sent offers for 15 minutes after the consent was withdrawn

**Found by** a review of the limits that the manual only stated.

**How it showed.** An offer left a minute after `share_offers` had been removed.

**Cause.** Offers followed the rule for limits and market flows, without which a run cannot go on. It can without offers.

**Fix.** `sendAnswer` reads the files in force before each offer leaves.

**Cost.** One read of the gateway's store for each offer. Areas without `share_offers` pay nothing.

**Test.** `TestNoOfferLeavesOnceItsConsentIsWithdrawn`
