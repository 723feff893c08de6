# L2204: the revision behind a missed version was not kept

**State:** fixed.

It shares its cause with [W2209](w2209-adopted-plans-files.md). That page says how both were found and showed, and has the fix and the tests.
