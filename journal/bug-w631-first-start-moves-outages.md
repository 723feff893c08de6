# W631: a file's first `start` moved the outages that it took over

**Found by** an independent test of the connectors.

**How it showed.** A file without a start stated `{"from": 10}` for a unit, which after a roll was out all day. A new file with that day's `start` and no `outages` had it run in periods 0 to 9.

**Cause.** An outage by period kept its hours through `counted_from`, which it got only if the old file had a start. Otherwise it was counted from the new one. That also moved an outage with an end, unless the start was at midnight UTC.

**Fix.** Such an outage gets `"counted_from": "midnight"`, in the client and in the gateway, and is placed as in a file without a start. To give it a date instead would need the day on which it began, which nothing records.

**Tests.** `test_a_files_first_start_moves_no_outage` and `TestAFilesFirstStartGivesItsOutagesNoDate`.

**Cost.** An undated outage with an end goes on recurring, as it did before the file had a start, until it is ended or replaced. A worker of an earlier release declines a file with the new value.
