# W217: a store's measured level was lost

**Found by** an independent test of published answers.

**How it showed.** A lake was measured at 100 MWh at 23:00. The next run rolled to midnight, kept one period, and drew 800 MWh. Once that was fixed,
the same still happened after `--back-to`, or if a new file came before any run.

**Cause.** A measurement was in no record. Every run worked it out again from the file.

**Fix.** Each plan has [an account of each store](store-account.md), and the gateway records each store's latest measurement as it is loaded.

**Test.** `test_store_account.py`, `TestARunIsGivenTheLatestMeasurementThatItsFileLacks`, and `tests/cluster/test_measurements.py`, which gave 500 MWh for 100 before.

**Cost and limits.** Leaving a measurement out withdraws it only if it is dated ahead of the present. Otherwise state another. While a file states one that lies ahead, a run that goes back is not given the one before it. One that only a scenario's patch states is not recorded.
While a file lacks a recorded measurement, each read of it for a run decodes and compresses it again. That was not timed.

**Still open.** Both tests in `tests/cluster/test_open_measurements.py` are expected to fail, with 500 MWh for 100. One goes back while the file states a measurement that lies ahead.
In the other, a study has no times, and a new file drops a measurement before a run counts it. The gateway records none without a date, since nothing would tell it from the same period of the next day.
Each gives 100 MWh with its trigger left out.
