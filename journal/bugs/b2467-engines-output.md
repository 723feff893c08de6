# B2467: what an engine printed spoilt `--json`

**Found by** an independent test of the clients and connectors.

**How it showed.** A class that printed its licence made the output of `validate`, `conform`, `check` and `report` unreadable for a program.

**Cause.** The class ran with the command's own standard output.

**Fix.** With `--json` the command keeps a copy of that descriptor, and points the original at standard error, which catches compiled code and subprocesses. Python's `print` goes there too during an engine's call.

**Test.** `test_what_an_engine_prints_does_not_spoil_the_json`.
