# B204: the list of runs showed a finished run as queued

**Found by** an independent record of clients' requests.

**How it showed.** A run went from round 32 to round 0, without an outcome.

**Cause.** Runs and their progress were read separately, and the decision deletes the progress.

**Fix.** The list reads the identifiers, and then the runs as `GetRun` does, each with its progress in one snapshot.

**Test.** `TestARunThatIsDecidedWhileItIsListedKeepsItsRound`.
