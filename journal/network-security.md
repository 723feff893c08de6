# Contingencies, line outages and priced overloads

## The problem

The built-in model knew one intact network with fixed load shares, so no real area could use it. With N-1 there is a limit for each line, lost line and
period: four million at 150 lines and 192 periods, of which a few hundred bind.

## The design

`solvers/line_limits.py` is the one source of broken limits. It takes flows, and returns each line's worst case as a row in two flows: the line's own and
the lost one's. The column solvers turn that into shift factors. The plain model and `central` add it as it is, and solve or search again.
The validator has its own outage factors, and finds the lines whose loss would split the network in another way.

Pairs of lines are screened by their largest flows over the horizon, in single precision, before any period is looked at. Rows are one-sided.

## What an overload costs

| Option | Why not, or why |
|---|---|
| Each case of a line pays | The simplest, since a row's level already has a curve. But a radial line over its emergency limit would pay once for each of 150 contingencies, and need 150 rows a period. Not built. |
| One overload a period, shared by all lines | It fits `Relief` exactly. But once one line is over, all others may follow for nothing. Not built. |
| **Each line pays for its worst case** | Each watched row brings a variable that relieves all rows of its line and period. |

The sum over the lines is a `Relief`, so plans, costs, rolls, exports and the price of a shortfall needed no new code. The plan does not say which lines are over.

## Areas on loops

A line's outage changes the area's Thevenin matrix. To keep one matrix and put the difference into the market flows would have left the protocol alone, but the
coordinator works out the physical flows from that matrix, and they would be wrong. So the area sends one for each period, if they differ. That shows when a line is out.

## Measured

Four areas of 100 buses with pglib fleets and 192 quarter-hours (seed 31000), one rehearsal each on a busy machine, in processor seconds:

| | Mean pricing call | Slowest | All calls | Gap bound |
|---|---|---|---|---|
| Without contingencies | 0.18 | 0.74 | 37 | 0.042% |
| `--contingencies` | 0.16 | 0.87 | 43 | 0.043% |

In one of those areas, looking for broken limits and adding their rows took 13% of all calls: 0.5 ms a pass for the flows, 0.4 for the contingencies, 0.7 for sorting the cases,
and 2.8 for each rebuilding of the matrices. No part was worth more work.

Of 116 tiny random studies with all features, half of them with reactances, 114 gave valid results with true bounds and prices. The other two showed that `central`
failed on a study without thermal units, which is mended.

## Limits

The outage factors are dense: 12 bytes for each pair of a line and a contingency, and for each set of lines in service.
