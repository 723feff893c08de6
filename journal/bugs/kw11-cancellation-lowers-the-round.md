# KW11: a cancellation could lower a run's round

**Found by** a second reader of the code.

**How it showed.** A cancelled run could show an earlier round than a client had seen.

**Cause.** The cancellation stored the progress that it had read, although a checkpoint could land before its write.

**Fix.** An outcome without a version keeps the saved progress if that is ahead, and its write depends on the count of saves.

**Test.** `TestACancellationKeepsTheRoundThatClientsHaveSeen`.
