# W15: Status, the pages and a market document showed what was not so

**State:** fixed.

| | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| a | An expelled area stopped every run, while `status`, the page and the metrics looked healthy. | They listed only admitted areas. | They also list those that the grid or the latest version needs. | `test_an_expelled_area_is_an_obstacle_and_no_longer_answers_alone` |
| b | An area with its own solver was shown a demand of −160 MW. | Demand is worked out from units, and its plan lists none. | Generation and demand are shown as not known. | `test_an_own_solvers_plan_shows_no_generation_or_demand` |
| c | An open page kept an outage that a restore had lost. | It ignored lists with a lower revision. | Replies are ordered by their requests. | `test_an_outage_that_a_restore_lost_leaves_the_page` |
| d | After a restore, an intraday version was exported as a day-ahead document of 1970, under the same mRID. | Its run was lost. | The run is rebuilt from [the version's origin](l15-uncommitted-tail-and-lost-keys.md). Without one, the export is refused. | `test_a_backup_has_the_archived_versions_and_a_restore_keeps_the_documents` |

**Cost.** The leader reads the grid whenever it changes. An ordinary area without any unit is also shown "not known".

**Another reader** found that the page's comparison of two versions misread a tie whose ends had been swapped, as `diff` once did ([W18](w18-odd-units-and-grids.md)).
An unchanged flow of 50 MW showed as a change of 100. It is mended (`test_a_tie_whose_ends_were_swapped_is_compared_the_same_way_round`, which failed first).
With an area's keys, no call to the coordinator gave another area's flow after a roll, an outage, a what-if or a hold.

**A further reader** reran all four cases. An expelled area stayed an obstacle in three parties' `status` after the coordinator had restarted. The documents of a first, a rolled and two intraday versions
were unchanged by a restore, even from a backup without versions. Trying (b) with an area that gives up its own solver showed [B63](b63-change-of-solver.md).
