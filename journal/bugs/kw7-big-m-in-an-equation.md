# KW7: a big M in an equation, or in several rows, was not tightened

**Found by** a second reader of the fix of W104.

**How it showed.** The gap bound was 1,800 instead of 490.

**Cause.** Only an inequality's own coefficient can be [changed in place](../big-m.md).

**Fix.** Where a binary forces a bounded variable to zero through up to four rows, the solver's model gains `variable <= its maximum * binary`.

**Test.** `test_an_m_in_an_equation_or_in_several_rows_is_tightened`, whose first case was an expected failure, and `test_an_implied_row_cuts_off_no_whole_solution`.

**Cost and limits.** Without a bound there is nothing to tighten to. Such a model is still accepted, since the check keeps its plans valid. The added time was not measured.
