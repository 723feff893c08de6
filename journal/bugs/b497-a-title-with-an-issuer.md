# B497: a title that named its issuer was rejected

**State:** fixed.

**Found by** an independent test of [B446's fix](b446-harmless-titles-were-rejected.md).

**How it showed.** `Issued by Meteo at 08:00 UTC` stopped a forecast in Berlin's time.

**Cause.** Only a date could stand between the verb and a time of issue.

**Fix.** After a verb of issuing, `by` and a name of one capitalised word may too. Any words would not do, since `by Meteo starting at 00:00 UTC` is about the rows. Other wordings are still rejected,
and the message says to name the zone in the header.

**Tests.** `test_other_sentences_are_skipped` failed first. `test_a_sentence_that_changes_the_tables_meaning_is_not_dropped` has the near misses.
