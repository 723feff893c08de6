# W2110: RAW records that the library discards vanished

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** A tie with a negative or unknown far bus, or a repeated circuit, was lost without a word.

**Cause.** pypowsybl only logs them, and its log was silenced.

**Fix.** The file's records are counted against the library's network. A negative bus is converted, and the others stop
the import with their lines. The log goes to `import.log`. [The decision](../accounting-for-an-import.md) has the rest.

**Test.** `test_raw_records_that_the_library_skips_are_converted` and
`test_a_raw_record_that_cannot_be_converted_stops_the_import` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
