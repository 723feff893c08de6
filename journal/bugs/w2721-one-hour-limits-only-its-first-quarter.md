# W2721: an hourly sheet with one number narrowed only a quarter of that hour

**Found by** an independent test of the clients. **State:** fixed.

**How it showed.** In a study of quarter-hours, the other three quarters kept the old limit.

**Cause.** A row's length came from the filled cells of its own column, and one cell has no step.

**Fix.** As for [W2720](w2720-blank-rows-hide-counting-from-one.md). The reader now asks for `--row-minutes`.

**Test.** That of W2720.
