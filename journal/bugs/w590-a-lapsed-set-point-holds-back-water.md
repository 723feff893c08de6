# W590: a set point that had lapsed held back water

**Found by** an independent test of the fix of [H533](h533-set-points-at-a-lake-that-is-out.md), which had caused it. **State:** fixed.

**How it showed.** With two lakes out, a turbine gave 90 MW of a river's 130, and the upper lake kept the rest.

**Cause.** Stores are idled in the file's order, and the first still saw the second's set point.

**Fix.** Each store's set points are cleared where it is out, before any is idled.

**Test.** `test_a_lake_that_is_out_makes_no_room_for_a_set_point_that_has_lapsed`.

**Cost.** No format changed. Its time was not measured.
