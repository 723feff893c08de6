# Splitting the protocol's packages

`publish` had 7,400 lines in 61 files and six jobs. `coordinator` and `gateway` each mixed a leader's state machine with a front end.
Files were named after symptoms: `unheard`, `doubt`, `recall`, `recount`.

A script on `go/types` moved declarations, qualified the references, and listed what each cut would have to export. The cuts were chosen by that list.

| Package | Lines before | After |
|---|---|---|
| `publish` | 7,400 | About 1,400, with `ledger` 1,900, `participant` 1,800, `recovery` 1,050 and `archive` 750 |
| `coordinator` | 6,900 | 3,500, with `frontend` 2,200 and `gridrules` 1,250 |
| `gateway` | 6,000 | 3,100, with `areafiles` 2,100 |
| `absence` | | 1,300, from `publish` and `gateway` |

## Cuts that were changed or left

- **No package `version`.** Nearly every function has a variable of that name. What both sides share stays in `publish`, with the sides below it.
- **The coordinator in two** would have had its front end export about 40 functions to the leader. Most were pure functions of a grid, so they are
  a third package, `gridrules`. The front end then exports ten.
- **Absence is not all in one package.** The deciding write asks `frozen.Covers`, so `frozen` must lie below `publish`, whereas an area's votes lie above `participant`.
  The write that installs a version also installs its vote, so that part stays in `participant`. The three files in which a gateway's leader gives
  workers their jobs (`replan`, `vote_offer`, `vote_watch`) use its pool, runs and clocks, and would have needed most of its fields.
- **`ledger` exports about fifteen writes for `recovery`,** which chooses the versions that they append.
- **Reading plans and changes** stays in `gateway`, since it unpacks a run's inputs as the leader does.

The small packages went to the one that both their users already import: `tryout` and `ration` to `acceptance`, and `formerstart` to `folder`.

Two calls changed so that no import runs in a circle. `Archive.MoveOne` is given `ledger.KeptCarried`, and `absence.ContinuesAnotherPast` is given the keys of a run's results.
