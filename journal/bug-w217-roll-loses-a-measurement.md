# W217: a roll that kept periods lost a store's measured level

**Found by** an independent test of published answers.

**How it showed.** A lake was measured at 100 MWh at 23:00. The next run rolled to midnight, kept one period, and drew 800 MWh.

**Cause.** A measurement was in no record. Every run worked it out again from the file, by one path for the periods of its horizon
and by another for those that a roll dropped. The second path wrote to `initial.storage`, which the kept periods then overruled.
A new file without `measured`, or a scenario without the store, lost it too.

**Fix.** Each plan has [an account of each store](store-account.md), and there is one path.

**Test.** `tests/area/model/test_store_account.py`.
