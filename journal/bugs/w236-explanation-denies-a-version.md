# W236: for a minute, an explanation said that a committed version did not exist

**Found by** an independent review of the code.

**How it showed.** Somebody asked just before the version committed, and everybody got that failure afterwards.

**Cause.** The failure was kept as if it were the version's answer. So was an answer that lacked a version to compare with.

**Fix.** A question about a version that does not exist never reaches the desk. One whose `since_version` does not exist yet is asked without it.

**Test.** `TestAVersionThatWasAskedForTooEarlyIsExplainedOnceItExists`.
