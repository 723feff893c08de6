# W2874: a RAW file that was cut off was imported

**State:** fixed.

**Found by** importing damaged copies of the tests' files.

**How it showed.** Whatever came after the cut, such as the transformers, was missing without a word.

**Cause.** pypowsybl takes the file's end for its closing `Q`.

**Fix.** A file without a `Q` must have all sections up to the FACTS devices. UCTE-DEF has no mark at its end, so a cut
between its records cannot be seen.

**Test.** A case of `test_a_raw_record_that_cannot_be_converted_stops_the_import` in
`tests/generate/test_import_accounts.py`.

**Cost.** None.
