# Importing an operator's grid model

## The problem

A trial as a scheduling engineer could not load CGMES, UCTE-DEF or PSS/E RAW. Going through PowSyBl's MATPOWER export lost the areas and
the boundary nodes, and failed for lack of costs. [Grid models](../docs/grid-models.md) has the rules that we now follow.

## The check

`tests/generate/test_imported_flows.py` was written first. It reads only the study's JSON, solves its own DC power flow, and compares each
branch with pypowsybl 1.18's. Of that library's 25 bundled networks, 15 have a DC load flow, and the worst branch differed by 0.0004 MW. The other
ten have detailed DC models, which its load flow refuses, and so do we. None of the three formats' readers makes such a model by default.
The tests also go through CGMES, RAW and UCTE-DEF, and through two separate imports against the merged model.

Outside the tests, the check held on eleven model files of pypowsybl's repository, among them ENTSO-E's MicroGrid, and on `case1354_pegase` and
`case2383wp_k` as RAW. Two more files import, but have no load flow to compare with.

**Equal flows proved less than we thought.** They say nothing of limits or names. These faults passed the check, and were found by reading the remarks and the tables:

| Fault | Now |
|---|---|
| A CGMES 3 line with two sets of limits has none selected, so seven of the MicroGrid's branches had no rating. | All sets count unless one is selected. |
| pypowsybl reads only RAW's first rating. | We read the second from the text. |
| It gives a link 1.2 times its set point as capacity: 300 MW came back from CGMES as 12. | That guess is recognised and named, and the limit is the set point. |
| RAW's identifiers end in blanks, which every CSV reader strips. | They are stripped. |
| A bidding zone that overlays two control areas made them one operator. | The kind of area of which the file has most is used. |

## Where an exchange with a non-member goes

| Option | Why it lost or won |
|---|---|
| Leave it out | The MicroGrid's Belgium would lose 235 MW of imports. |
| A load or a fixed generator in the area | The area's private file then depends on who else takes part. The first forecast of `demand` would also silently drop the export, or scale it. |
| A fixed tie to an area `outside` | Chosen. The operator's file never changes when a neighbour joins, and the exchange is set like any tie's limits. It costs one more area, whose prices mean nothing. It also holds the two ends of an HVDC link inside an area, whose set point becomes public. |

`import-matpower` gives a piece that is cut off from its area to a neighbour. That needs both operators' data in one place, so here the piece is an area.
The price is small areas: the eleven areas of `case20758_epigrids` became 27. Its `split` was not reused either, since it cuts one whole system and invents a day.
The CSV reader, the checks of a study's files and the atomic writes are shared.

## Refreshing

Our first rule was that single numbers belong to the model and lists to the user. That loses a rating which the user has typed in for a branch without one,
and a tie's limit that was narrowed. A three-way merge with the last import's own output needs no list of fields. Units are kept whole, since half of a
unit from each side may be no valid unit, and so are the load shares, which must sum to 1.

## Measured

Single runs of the command, on two cores of a busy machine. The large network is `case20758_epigrids`, as pypowsybl exports it.

| Input | Seconds | Memory |
|---|---|---|
| RAW, 4 buses | 1.8 | 0.3 GB |
| RAW, 20,758 buses | 14 to 16 | 1.6 GB |
| The same, refreshed with a table of 2,250 units | 15 | 1.6 GB |
| CGMES, 138 MB, without ratings | 21 to 23 | 2.8 GB |
| XIIDM with 27 areas and 285 ties | 13 | 1.4 GB |

Eight small imported networks with random costs ran on a cluster, and an independent checker accepted all. No schedule was run on the large one.
Of 68 variants of a units' table, none was misread. An unknown column is refused, because a misspelt `startup_cost` would otherwise mean 0.

## What it exposed

The example for the manual, with one load changed, is refused by the method: two areas, five buses and two units, of which the dear one must start for 10 MW.
It stayed in the confirm stage for 2,169 rounds, at a mismatch of 7.3 MW, with or without `outside`. As an update it committed 0.94% above the optimum.
With 10 periods it agrees, and with 12 it does not. That is H1490. The cluster's test of the import uses other loads, so that it tests the import.
