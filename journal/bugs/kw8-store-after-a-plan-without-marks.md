# KW8: after a plan from an early build, a store that returned to an LP model started empty

**Found by** the fix of W55, as what it left.

**How it showed.** A lake of 200 MWh whose balance was `<=` was left out for one run, and came back with none.

**Cause.** Such a plan does not mark where its model lacked a series, and the older guess sees only equations.

**Fix.** A store that may spill now always has its marks, even if all are zero. In a plan without them, it counts as lacking from where all its energy went and its flows had not taken it. The run then asks for the level.

**Test.** `test_a_store_that_returns_after_a_plan_without_marks_is_not_taken_for_empty`. It was an expected failure until this fix.

**Cost and limits.** Each such store adds a series to its plans. A stored plan whose store really spilled its last water needs that level stated once.
