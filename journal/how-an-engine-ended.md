# An engine says how it ended

## The problem

An engine that gave up and one with a weak bound can return the same plan after the same time. [The first rule](a-solver-that-gave-up.md) went by the clock, and believed a quick
engine whatever its gap ([KW6](bugs/kw6-quick-engine-with-a-wide-gap.md)). Calling it again while its gap narrowed still believed one with a limit of its own, and a slow one with a weak
bound was refused ([KH11](bugs/kh11-slow-engine-with-a-weak-bound.md)). An engine that used its whole limit and reported nothing was believed too.

## The decision

An answer whose gap is unknown or over 2% must have `timed_out`. For an engine that cannot be changed, the area's file says `always_finishes`. The clock and its four constants are gone.

This breaks engines that report neither a bound nor `timed_out`, as our own example program did. When to ask was the hard part:

| Option | Verdict |
|---|---|
| Reject every own engine's file that lacks the key | It also breaks the engines that do report. |
| Call the engine once in `load` | It may take minutes, need a licence or crash, and `load` does not know a program's command. |
| `conform` calls it and fails. `validate` and `load` name the file until it has the key. | Chosen. A run then fails at its first call, with the line to add. |

A program behind a pglib-uc file is named only by `conform`, since nothing else knows of it.

## Prices from bids

The middle of a range of 9% was published, and was 2 to 4% off over long horizons ([KW9](bugs/kw9-prices-without-duals.md)). Now a range must be at most 2% wide. A wider one stays in the area,
where it centres the next call's rungs. The test of 120 periods with calls of 40 s is now within 1%. It costs a slow engine without duals one more call, and without time for that the price is null.
