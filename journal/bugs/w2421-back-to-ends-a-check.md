# W2421: `revise --back-to` switched off the check of initial states

**State:** fixed.

It shares its cause with [W2413](w2413-back-to-states-something.md). That page says how both were found and showed, and has the fix and the tests.
