# H201: an area with part of its links back stopped every run

**Found by** an independent test of the core on real processes.

**How it showed.** An area that had missed a version reached one of the coordinator's three replicas. Runs with `--allow-hold` waited for it until their deadlines.

**Cause.** It needs a majority's word to catch up, but its receipts counted as presence.

**Fix.** The receipts of an area with a standing vote that lacks the latest version count only on its return, and while it gains versions. So it is absent again after 15 s.

**Tests.** `TestAnAreaThatCannotCatchUpStaysAbsent`.
