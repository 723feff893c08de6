# Generating studies that are certain to be feasible

## The problem

A run that is refused although a schedule exists is a miss. To count misses we must *know* that a
schedule exists, for any seed and size, and the knowledge has to be cheap: in earlier trials HiGHS
needed 26 minutes for a first central schedule of a full-size grid.

## Options

| Option | Verdict |
|---|---|
| Draw data with generous margins and hope | Not built. It proves nothing, and rules out congestion and narrow ties. |
| Draw, solve centrally, draw again on failure | Not built: 26 minutes a draw (earlier trials), and the files would depend on the solver's version. |
| Run the fleet by a priority list, and let what it supplies *be* the demand | Chosen. The default study takes 2.6 s; 60 areas of 20-90 units over 96 periods take 1.9 s. |

The schedule that comes out is the *witness*. Line limits are set last, from its flows, so the
catalogue in `tests/catalogue` can put any flow on a tie and still get a feasible study.

The risk was that demand would take the shape of the fleet instead of the day. Periods in which it
is more than 0.1% from the intended curve, over 24 areas:

| Units an area | Synthetic | FERC |
|---|---|---|
| 1-3 | 5.6%, by at most 25% | 50%, by at most 141% |
| 20-90 | none | 1.2%, by at most 7.7% |
| 300-800 | 0.3%, by at most 1.8% | none |

Only fleets of a few real units bend the day badly, and for those the alternative is no study.

## Does trade matter?

Each area has its own fuel price, spread evenly from 0.7 to 1.45 so that even two areas differ, and
its own mix, wind and peak hour. Central relaxations of 20-40 units an area over 24 periods, with a
network in every area, five seeds a row:

| Areas | Fleet | Going alone costs more by | The networks cost | The witness costs more by |
|---|---|---|---|---|
| 2 | synthetic | 4.5-31% | 0-5.2% | 26-54% |
| 5 | synthetic | 4.5-17% | 0.01-0.6% | 19-41% |
| 12 | synthetic | 6.7-11% | 0.02-0.8% | 23-29% |
| 2 | FERC | 2.1-48% | 0-30% | 91-326% |
| 5 | FERC | 4.5-24% | 0.2-11% | 67-155% |
| 12 | FERC | 11-28% | 1.6-3.7% | 93-143% |

At 12 areas of 300-800 units, cut to six four-hour periods and no networks, going alone costs 9.6%
more with synthetic units and 8.4% with FERC's (one seed). The witness is far from optimal, so a
study gives no answer away.

## Scenarios that leave the past alone

One commitment is sized for the worst weather, and dispatch never looks ahead at the weather, so
all scenarios' witnesses share their first periods exactly. pglib-uc cannot make a unit fail at
noon. Removing one contradicts any plan that ran it in the morning, so `unit-loss` removes a unit
that its minimum down time held off until then.

The witness proves a scenario feasible from period 0, not after somebody else's morning. After a
near-optimal one, the intraday relaxation was feasible in 40 cases of 40 (three areas, both fleets).

## What went wrong

- Five of the first six studies had an invalid witness. Reserve uses up ramp, and the witness held
  all its headroom as reserve in period 0, where it starts from its own output. After the fix, an
  independent checker accepted all 2,419 witnesses of 570 random catalogue studies.
- We expected the largest real unit of a small area to be about a fifth of its load, as in earlier
  trials. In three FERC studies of 20-90 units an area it was up to 30%, 39% and 61% of an area's
  peak, and one draw from the CA library had a unit larger than the peak. We kept them: they are
  the harder test.
- The CA library's costs are about a thousandth of the others', so they are multiplied by 1,000
  before its areas meet the rest.
