# W483: below `ALL VALUES IN KW`, 150 kW was committed as 150 MW

**Found by** an independent test of [B446's fix](b446-harmless-titles-were-rejected.md).

**How it showed.** The forecast was accepted without a word.

**Cause.** Units were matched only in their proper case, so as to spare the week in `KW 5`.

**Fix.** They are matched in any case, except for `KW` before a number. This costs nothing.

**Test.** `test_a_sentence_that_changes_the_tables_meaning_is_not_dropped`
