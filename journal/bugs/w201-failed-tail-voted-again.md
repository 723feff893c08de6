# W201: a tail that had failed was voted for again

**Found by** three independent tests: of the core, of clients' records, and a review of the code.

**How it showed.** An outage was booked for the day that the next roll adds. The area revoked its vote, and then gave a new one that claimed the roll. The roll ran the unit at 200 MW during its outage.

**Cause.** A replan put the new files' digest on the stored record after the first of its two jobs. When the second failed, the old tail stayed under the new digest, and the next vote reused it.

**Fix.** A replan builds a new record from its own jobs' results alone, and no stored record is changed. See [the design](../frozen-plans.md). `--in-force` no longer serves a tail that has failed.

**Tests.** `TestATailThatHasFailedIsNotVotedForAgain`.
