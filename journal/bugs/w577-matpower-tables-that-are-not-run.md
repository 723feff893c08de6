# W577: the MATPOWER import took a table that MATLAB would skip

**State:** fixed.

**Found** as a lead of an independent test, and then reproduced with the import's reader.

**How it showed.** A case got a `dcline` that stood in a nested block comment, in Octave's `#{ … #}`, or after `on = 0; if on,` on one line.

**Cause.** A block comment ended at the first `%}`, and `if` counted only at the start of a line.

**Fix.** Block comments nest, in both spellings. An `if`, a loop or a `return` before a table is refused as code wherever a statement can begin, as it already was at the start of a line.

**Cost.** A case with a block comment that never ends is now refused, with its line. The time was not measured.

**Tests.** Five new cases of `test_a_bad_case_is_named` and `test_comments_and_layout_do_not_change_a_case` failed first.
