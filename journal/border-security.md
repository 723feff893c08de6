# Security at the border, and phase shifters

## The problem

An area tried its contingencies with its ties' flows unchanged. With reactances that is false: a lost line's flow also goes round through the neighbours. In a
study of two areas the loss of a line took a tie to 160%, and `check` passed. No tie could be lost at all. The importers dropped phase shifters, 66 of them in `case9241_pegase`.

## Who does the analysis

| Option | Why not, or why |
|---|---|
| The coordinator limits the ties' flows after a loss | It can do so for the loss of a tie, from the Thevenin matrices. It cannot for a line, whose flow and place are private, nor watch one. Not built. |
| Areas send outage factors on their ties, as further market flows | A row and a multiplier for each contingency that binds, and they show where the lines are. Not built. |
| **The area is sent its outside equivalent** | An outage factor depends on the topology alone. So each limit is a row in the area's own flows and exports, and the method, the gap bound and the certificates need no change. |

The equivalent is a set of plain lines between cuts in the area's ties. The solver and the validator add them, and the near part of each tie, to the list that they
already had, and each keeps its own outage factors. An open tie leads nowhere, so it is a bridge and is skipped with no rule of its own. The coordinator writes exact zeros between
islands, or a loss that splits the network would look survivable.

It first cut each tie at its midpoint, and reduced by star-mesh transforms. Both fail on a triangle with reactances of 0.1, 0.1 and −0.1, which has a sound power flow: two midpoints are then at one angle.
Now it inverts the loops' reactances, and cuts at 1/√2, which no round numbers cancel.

It rides in the brief, not in a task. So it is stored with the plan, and an explanation has it months later. The price is that a worker reads its files once more after the survey.
`central` and `check` work from the whole study instead, and share nothing with the coordinator's reduction.

In the column solver a row weighs injections by site. A limit on a tie weighs that tie's export and no other injection at its bus, so each such tie has a site to itself.

## Where a phase shift goes

A right-hand side on the loop law would have touched the clearing, the projection, the bound and the physical flows. But a shift only adds a constant to the angles at the
midpoints, and so can be a constant in the market flows. The coordinator is then unchanged. The area adds that constant in one place, outside every engine, so bids-only engines at one bus need nothing either.
Inside the code a shift is in MW, which does not depend on the base.

An own solver's market flows are drops along one path, which would count a part of the loop flow. With a shifter they have a term for each line instead.

## Evidence

The independent check is one linear programme with a set of angles for each contingency, in `tests/negotiation/meshed_studies.py`. Its random studies have two to four areas,
mixed bases, open ties and lines out of service.

| Trial | Studies | Result |
|---|---|---|
| `central` | 40 | Equal to six digits |
| Runs | 96 | All valid and within 0.5%, every bound true |
| The plain solver; priced overloads; scarce units | 15; 25; 30 | All valid and within 0.5%. Two scarce ones had no schedule, and were refused. |
| One area takes bids; is slow; is slow with a twin | 20; 6; 6 | All valid, at most 0.26% dear |
| Units with minimum outputs | 7 | All valid. One was 1.2% dear, within its bound. |
| Capacitors, forced flows, ramps, stores, ties that are never closed | 110 | All valid and within 0.5%, or rightly refused |

The last trial found that an area whose ties meet at one bus left its constant market flows out of a proof of infeasibility. One study then ran for 3,500 rounds without a proof, which now takes four.

## Memory

The search for broken limits listed every triple of line, loss and period before it picked any. It now goes through blocks of lines and keeps each line's worst. It tries the
loss that moves the most first, which rules out most of the others. One search in the largest area of `case9241_pegase`, with 3,773 lines, all contingencies at 130%. The new search also has its 54 ties:

| Dispatch | Before | After |
|---|---|---|
| Merit order | 0.29 s, 0.46 GB | 0.04 s, 0.35 GB |
| All supply at one bus | 21 s, 5.0 GB | 1.5 s, 0.44 GB |

An outage anywhere in the joined network gives an area another topology, and at first each had its own table of factors. With eleven ties out in turn, one solver then took 2.2 GB. Now all topologies
share one table of the largest sizes, and exact factors are worked out only for the lines that it leaves in doubt. That takes 0.33 GB, and 0.32 s a search against 0.26. With one topology of 900 lines a search takes 1.7 ms, against 0.7 before this work.

The whole of `case9241_pegase` was rehearsed once, in 12 areas with its 66 shifters, and with every line and tie a contingency at 130%. 62 limits were raised to make it feasible. It ended after 287 simulated seconds with a valid schedule,
a proven gap of 0.14%, and 1.25 GB in the largest worker, with a table for each topology. A like study had been stopped at 15.4 GB. With `overload_price` in place of the raised limits, the proven gap was 6.8%. Why was not looked into.
