# S203 and KL2: a restore reopened what-ifs, and refilled quotas

**Found by** an independent test of the administrator's tools (S203), and by [a check of the promises](../promise-checks.md) (KL2).

**How it showed.** An area that had refused what-ifs since its backup answered them again. A quota that had been withdrawn was back, and one of 2 gave 3 what-ifs.

**Cause.** Caps, quotas and their use are ordinary records, and went back with the store. A restored area also answered what-ifs before its files were confirmed, with the backup's consents and ties.

**Fix.** The write that ends a restore sets both of an area's caps to 0, or withdraws all of the coordinator's quotas. Its audit entry says what the backup had.
A restored area declines every run until its files are confirmed.

`load` and `confirm` do not reopen them. Caps and quotas are in no file, and whoever loads in a hurry has said nothing about them. Only `what-ifs` and `quota` do.
A new grant [counts what was used since the backup](kl2-what-ifs-since-the-backup.md).

**Cost.** What-ifs stop after a gateway's restore until its operator sets the caps, even if it never had any.

**Tests.** `test_a_restore_reopens_neither_a_quota_nor_what_ifs` and `TestARestoredAreaAnswersWhatIfsOnlyOnceItsFilesAndItsCapAreConfirmed`.
The script that found it would accept a warning. These require the refusal.
Both were later seen to fail on the old code.
