# H2123: a byte order mark had a model refused

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** RAW and UCTE-DEF were of an unsupported format.

**Cause.** The file went to the library as it was.

**Fix.** We decode it, and hand on the text.

**Test.** `test_a_byte_order_mark_or_compression_changes_nothing` in `tests/generate/test_import_accounts.py`.

**Cost.** None.
