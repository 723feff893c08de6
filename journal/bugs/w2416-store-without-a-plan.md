# W2416: a store without a plan ignored its measurement

**State:** fixed.

It shares its cause with [W2206](w2206-first-run-ignores-a-store.md). That page says how both were found and showed, and has the fix and the tests.
