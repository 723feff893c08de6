# H2730: blank last rows were taken for a footer

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** The row `10,` was rejected as a line that could state a scale.

**Cause.** As for [W2720](w2720-blank-rows-hide-counting-from-one.md).

**Fix.** The footer begins after the last row with a time.

**Test.** That of W2720.
