# B446: harmless titles were rejected

**Found by** an independent test of [W390's fix](w390-zone-in-a-title.md), which had caused it.

**How it showed.** `Lastprognose KW 5` and `Downloaded 2090-01-30 08:00 UTC` stopped a forecast.

**Cause.** Units were matched in any case, and a time of issue by a short list of verbs.

**Fix.** `KW` before a number is a week, and any past participle may introduce a time of issue. One with more words, as in `Issued by Meteo at 08:00 UTC`, was [B497](b497-a-title-with-an-issuer.md).

**Test.** `test_other_sentences_are_skipped`
