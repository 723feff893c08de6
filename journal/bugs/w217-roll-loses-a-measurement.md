# W217: a store's measured level was lost

**Found by** an independent test of published answers.

**How it showed.** A lake was measured at 100 MWh at 23:00. The next run rolled to midnight, kept one period, and drew 800 MWh. Once that was fixed,
the same still happened after `--back-to`, or if a new file came before any run.

**Cause.** A measurement was in no record. Every run worked it out again from the file.

**Fix.** Each plan has [an account of each store](../store-account.md), and the gateway records each store's latest measurement as it is loaded.

**Test.** `test_store_account.py`, `TestARunIsGivenTheLatestMeasurementThatItsFileLacks`, and `tests/cluster/test_measurements.py`, which gave 500 MWh for 100 before.

**Cost and limits.** Leaving a measurement out withdraws it only if it is dated ahead of the present. Otherwise state another. One that only a scenario's patch states is not recorded.
While a file lacks a recorded measurement, as it does from a store's second on, each read of it for a run decodes and compresses it again. That was not timed.

**Two further cases** gave 500 MWh for 100, and are in `tests/cluster/test_open_measurements.py`.

- A run went back while the file stated a measurement that lay ahead. A run is now also given the one before the latest, and counts that if the latest is ahead of it. It is not given a third.
- A study had no times, and a new file dropped a measurement before any run. Nothing tells that from the same period of the next day, which was [W454](w454-yesterdays-measurement.md). **This is still open,** and its test is expected to fail. Tying it to the latest version caused [W534](w534-a-withdrawn-measurement-counted.md), and was undone.

**Why no fix is possible without a new field.** The open case is three requests: a file with a measurement, the same file without it, and a run from that period. W534's mistyped period that is taken back is the same three requests, and needs the opposite answer.
With times, the clock tells them apart. To reject the second file would leave no way to take a measurement back. So the manual gives the requests one meaning: without times, a file keeps its measurement until a run has counted it.
