# W2109: three of RAW's sections were ignored

**State:** fixed.

**Found by** an independent test of imports.

**How it showed.** A multi-terminal link, an induction machine and an impedance correction left no trace.

**Cause.** pypowsybl converts none of them.

**Fix.** A machine is a load, and a table scales its winding's reactance. A multi-terminal link in service stops the
import, as do a series FACTS device and a GNE device, since the file does not state all their flows.

**Test.** `test_raw_records_that_the_library_skips_are_converted` and
`test_a_raw_record_that_cannot_be_converted_stops_the_import` in `tests/generate/test_import_accounts.py`.

**Cost.** A file with one of those devices must be edited before it can be imported.
