# W2407: a trip before tomorrow's horizon corrected nothing

**State:** fixed.

It shares its cause with [W2205](w2205-trip-outside-the-horizon.md). That page says how both were found and showed, and has the fix and the tests.
