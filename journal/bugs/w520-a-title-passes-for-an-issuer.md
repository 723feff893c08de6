# W520: a capitalised title passed for an issuer's name

**State:** fixed.

**Found by** an independent test of [B497's fix](b497-a-title-with-an-issuer.md), which had caused it.

**How it showed.** Below `Issued By Meteo For Delivery On 2030-01-31 14:00 UTC`, the rows were read in Berlin's time. So they were below `Exported 08:00 Timezone=UTC`, even before.

**Cause.** Four capitalised words could be a name, and all up to the next space was taken for a time of issue's zone.

**Fix.** A name has one word, and the zone ends at `=`, or at a colon that is not in an offset.

**Test.** `test_a_sentence_that_changes_the_tables_meaning_is_not_dropped`
