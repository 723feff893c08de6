# S2973: areas give their alternatives in studies of up to 24 periods

**State:** open.

**Found by** a second reader of the guarantees.

**How it showed.** An area of two units offers alternatives in studies of 11 and 24 periods. In release 33868b8a it does not. Alternatives show most
of its units' prices (U64), so that leak now covers a whole day of hours. How much such a study shows was not measured.

**Cause.** The exact search was widened from 10 periods to 24, to end dear schedules, and it needs no consent.

**Fix.** None yet. It ends with U64.

**Test.** `test_an_area_offers_no_alternatives_beyond_ten_periods` is expected to fail.

**Why it stays.** Only the sweep asks for these alternatives, and only if the first attempt fails or its agreement is in doubt. To need consent for it would make the default dear again:
[without sweeps](../sweeps.md#unseen-seeds), 6 of 20 studies were over 0.5% too dear against 1. Seed 820508 was 14.2% too dear and shed load, and a sweep now finds its optimum.
