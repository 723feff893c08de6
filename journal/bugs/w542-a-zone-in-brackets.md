# W542: a zone in brackets passed for that of the time of issue

**Found by** an independent test of W520's fix.

**How it showed.** Below the title `Exported 08:00 Timezone(UTC)`, a forecast's rows were read in Berlin's time.

**Cause.** The word after a time of issue is skipped as its zone, and it ran on through the bracket.

**Fix.** That word ends at a bracket, and is never a label such as `Timezone`, so the file is rejected for naming another zone.

**Test.** Three more cases of `test_a_sentence_that_changes_the_tables_meaning_is_not_dropped`.
