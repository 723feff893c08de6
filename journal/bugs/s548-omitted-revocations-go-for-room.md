# S548: a revocation that a partner's later cards omit is forgotten for room

**State:** fixed, by [a union that fails closed](../revocations-only-accumulate.md). The rest is the earlier record.

**Found by** a review of the limits of [S484's](s484-a-followed-revocation-is-taken-back.md) and [S439's](s439-a-later-card-takes-a-revocation-back.md) fixes.

**How it shows.** A party goes on from an old copy of `party/`, so that its cards omit a revocation. Its partner remembers that one only until 150 more have dropped off the admitted cards,
or, if it was only followed, until 128 KiB of later cards have had to be kept. The certificate is then accepted again, unless it has expired or its authority has been retired.

**Cause.** A card also omits a revocation once the certificate has expired. A serial number does not say when that is, so the partner must keep both kinds, and drops the oldest.

**Options.**

| Option | Why not |
|---|---|
| Keep everything. | One area could fill the service's store and trust file, which all areas need. |
| Follow no more cards once the room is used up. | Expiries alone use it up in plain use, and new revocations would then be lost in place of old ones. |
| Begin each serial number with the certificate's expiry, and drop the earliest first. | This is the way out for new certificates, and needs no clock. But existing ones have no rank, and a card's rank would depend on which others are kept. Replicas must be shown to agree on that, or they would rewrite the store in turns. |

The third option was weighed again, and not built. It would only narrow the issue, since no bounded room holds any number of revocations that have not expired, which is what the tests ask for.
To rank whole cards by their latest expiry is not enough either: many cards that share one long-lived revocation would crowd out the only card with another.

A rotation ends every certificate that the old copy does not know of, and the runbook asks for one after `party/` has been lost.

**Tests.** `TestARevocationOutlastsAnyNumberOfCardsThatOmitIt` and `test_an_admitted_revocation_outlasts_any_number_of_cards_that_omit_it` show it.
