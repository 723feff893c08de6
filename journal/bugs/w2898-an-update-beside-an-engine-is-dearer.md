# W2898: an update beside an engine was dearer than a first run

**Found by** the suite, on seed 170134 of the linear trial. **State:** open.

**How it showed.** The update cost 691 more than a first run, of 47,088 traded. At 33868b8a it was 108 more. The test had passed in between, so this is a regression.

**Cause.** Not traced. It appeared with the fixes of W1720 and W2305, and with the return of the heuristic stand-in for U8.

**Test.** `test_nor_if_the_root_of_the_search_takes_many_rounds` has the same seed and limit, and is expected to fail.
