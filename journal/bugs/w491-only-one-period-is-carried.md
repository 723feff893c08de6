# W491: a daily model carried only one period across midnight

**Found by** an independent test of the connectors.

**How it showed.** Coal that had to rest three hours ran after two, and a lower plant got water that nobody had released.

**Cause.** Only the variable just before the first period took its published value.

**Fix.** Every earlier one does. After a gap only levels do: see [W476](w476-gap-starts-a-cold-unit.md). A model that reaches back further than a horizon is refused, and asked for a `start`.

**Test.** `test_a_minimum_down_time_holds_across_midnight` and `test_only_the_water_that_was_released_arrives_below`.
