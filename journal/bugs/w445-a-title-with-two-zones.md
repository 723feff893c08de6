# W445: a title with two zones or units was dropped

**Found by** an independent test of [W390's fix](w390-zone-in-a-title.md), which had partly caused it.

**How it showed.** Below `Time zone,UTC,Market time,CET` or `Times in Z`, rows landed an hour early.

**Cause.** One fitting mention excused the others.

**Fix.** Each must fit, in summer or in winter. This costs nothing.

**Test.** `test_a_sentence_that_changes_the_tables_meaning_is_not_dropped`
