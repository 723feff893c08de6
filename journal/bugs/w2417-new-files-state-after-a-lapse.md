# W2417: after a lapse, a new file's state was ignored

**State:** fixed.

It shares its cause with [W2415](w2415-file-against-measurement.md). That page says how both were found and showed, and has the fix and the tests.
