# W64: An outage that lies wholly in kept periods has no effect on the next one

**State:** not changed, because it follows from [W1's rule](w1-carried-state.md).

**How it showed.** An independent tester of the core found it, and called it arguable. A unit and a tie were recorded as out from 03:05 until 04:00. The run from 04:00 kept both at full power, with no minimum down time and no ramp from zero.

**Why it stays.** What was committed is the one record of the past, and every limit must hold across every boundary of that record. It has the tie at 500 MW in the hour before. To start from zero would commit a step of 450 MW against a ramp limit of 50,
in an hour that no outage touches. The service takes no measurements, so it cannot tell such an outage from one that is entered afterwards, for the books. `TestATieThatCarriedPowerThroughItsOutageIsNotReturning` holds it to that.

**What an operator can do.** An outage that reaches into the first open period trips the unit or the tie, which then returns within its limits. [The outages' page](../../docs/real-state.md#record-an-outage) now says so.
