# Load before levels, whatever the prices

**Problem.** [The safe step](a-safe-step-for-shedding.md) and the guesses that chose the steps were all prices, and each had cases beneath it:
W1711, W2302 and W2306. Areas also told the coordinator whether they had lines or shed for under 900. And every update of a grid
with lines, stores and a price of shedding negotiated three times, which took 22 to 37 rounds for 4.

## The rule

If some area has levels, an agreement is published only if no plan sheds, or if it comes from the steps with free levels and then with caps.
The safe step, 855, `least_shedding_price` and the fallback are deleted.

| Option | Verdict |
|---|---|
| The files alone ask for the steps | Exact and private. But every ordinary update negotiates twice, and without a safe step a hurried one would be refused. |
| An area whose plan sheds says that it is not confirmed | It tells the coordinator as much as a request, which must then be guessed from a stuck run. |
| An area whose plan sheds asks for the steps | A grid without stores would tell who sheds, and take the steps, for nothing. |
| **An area with levels asks for a step in which the others do that** | Built. One field names the step that an area wants. |

Any rule that spares ordinary updates shows the coordinator which days shed. This one shows who, and neither when nor how much.
A plan that was made before its area was asked counts as one that sheds, so kept plans are checked a second time.

## Rounds

Two updates of two areas, which would shed only for a level, at a second a round:

| Leaving the first step | Rounds |
|---|---|
| Once its prices have converged | 63 and 65 |
| **At the first answer that sheds** | 49 and 47 |
| The same, with the last step starting from the free step's prices | 52 and 55 |

Where load must be shed, the free step's prices are the nearer ones. W2306's study was refused at 90 s without them, and is published after 81 s with them.
So the last step starts from whichever are higher.

## What it costs

**A run that would shed and has time for under about 45 rounds is refused.** [Forbidding all shedding then](bugs/h2970-a-hurried-update-is-refused.md) was tried, and undone. The safe step needed about 20. Tests that published with time for
22, 25 or 40 rounds now have 50 or expect the refusal, and those of a program and a class have 90 and 60 for 50.

Beside an area at 40 s a call and with 900 s, none of 24 scarce updates was refused (`python -m bench.shedding_rehearsed 4000 12 whole congested --slow 40`).
All had a bound. One, seed 4011 of `congested`, shed 4.7 MWh more than a central solve with free levels. The caps are only as good as that step's search.

An unchanged update of a grid with levels takes one more round.
