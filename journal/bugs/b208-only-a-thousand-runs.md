# B208: `runs --limit 2000` listed 1,000

**Found by** an independent review of the code.

**How it showed.** It exited 0, with no way to get the rest.

**Cause.** The command allowed 10,000, and the server cut that to 1,000.

**Fix.** `ListRuns` takes `before`, and the client asks until it has enough or gets none.

**Test.** `TestRunsAreListedInPages`, and `test_more_runs_are_listed_than_one_call_gives`.
