# W610: a MATPOWER import took tables that the program never sets

**Found by** reading the importer, as a lead of an independent test. **State:** fixed.

**How it showed.** A case with `mpc.dcline = [...]` in a `catch` block was imported with that link. So was one that had it after `#}` in a comment that began with `%{`, which MATLAB does not end there. The same held for a table in a second function, and for a `baseMVA` behind an `if`.

**Cause.** The reader rejects a table that follows a branch or a loop, but its list of those words was short, and left out `baseMVA`. It also read comments as Octave does.

**Fix.** `catch`, `parfor` and `function` are on that list, which now covers `baseMVA`. A `#{` or `#}` in a comment that began with `%{` is rejected with its line, since the two languages read it differently.

**Test.** Five new cases of `test_a_bad_case_is_named`, which failed before.

**Cost.** An Octave file that mixes the two marks in that way must be edited.
