# W390: a zone or a unit in a forecast's title or footer was dropped

**Found by** an independent test of the CSV reader.

**How it showed.** With `--zone Europe/Berlin`, rows below `(UTC)` or `All times are in UTC` landed an hour early.

**Cause.** Titles and rows without numbers were skipped, whatever they said.

**Fix.** Words among the times are rejected. Titles and footers are searched for zones, units and `hour ending`, and the file is rejected if one does not fit. They never
change how a row is read, since prose can mean anything. A header that names its own zone or unit overrides a sentence. A time of issue, a quantity such as `20 MWh`, and
abbreviations that are also words, such as `WEST`, do not count. A zone in words, such as `Eastern time`, is not recognised.

**Cost.** A file whose title mentions another zone in passing must name its zone in the header.

**Test.** `test_a_sentence_that_changes_the_tables_meaning_is_not_dropped` and `test_no_row_of_a_header_is_dropped`
