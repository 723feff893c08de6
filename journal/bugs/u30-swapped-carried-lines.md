# U30: swapped lines in `carried` started each unit from the other

**Found by** an independent test of stated models.

**How it showed.** Coal with a ramp of 20 MW fell by 240 over midnight.

**Cause.** `from` was taken on trust.

**Fix.** For each row of an opening, `Carried.check` looks for the row with the same coefficients `lag` periods later. If those have other series in its place and never the stated one, the file is rejected. Stored plans still open. Rows whose coefficients vary from period to period tell nothing, and `from` is then trusted.

**Test.** `test_two_units_lines_cannot_be_swapped`.
