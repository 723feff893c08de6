# W235: the OUTAGE alarm missed an outage whose time runs accept

- **Found by** an independent review.
- **How it showed.** An outage from `2090-01-31T03:00:00+0100` took the unit out, but `GetChanges` did not list it.
- **Cause.** Python read all of ISO 8601, and Go four layouts.
- **Fix.** Both have one grammar. It has the ISO forms that Python read rightly, so stored files still open. A fraction of
  an hour or a minute, which Python took for one of a second, is now rejected.
- **Test.** `internal/protocol/gateway/testdata/times.json`, which `times_test.go` and `tests/study/test_time_grammar.py` read.
