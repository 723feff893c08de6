# W2109: three of RAW's sections were ignored

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** A multi-terminal link, an induction machine and an impedance correction left no trace.

**Cause.** pypowsybl converts none of them.

**Fix.** A machine is a load, and a table scales its winding's reactance. Each converter of a multi-terminal link is a
fixed tie at its set point. A series FACTS device or a GNE device stops the import, since the file states no law for it.

**Test.** `test_raw_records_that_the_library_skips_are_converted`, `test_a_multi_terminal_link_keeps_its_set_points` and
`test_a_raw_record_that_cannot_be_converted_stops_the_import` in `tests/generate/test_import_accounts.py`.

**Cost.** A file with one of those two devices must be edited before it can be imported.
