# Scenarios as patches

## The problem

The command line applied a scenario's public patch, and the coordinator stored the whole patched grid. When grid.json was revised, that copy
stayed as it was unless the scenario was loaded again, and a scenario whose folder was gone never was. So a deleted scenario
committed 210 MW on a tie whose limit had been cut to 105. Private patches were stored as patches, but nothing deleted them either.

## The options

These were judged by reasoning, and only the last was built.

| | Against |
|---|---|
| Keep the copies, and drop them all when the grid is loaded | Every revision of the grid would make every scenario unknown until it was loaded again. |
| Store grid.json and the patch as JSON, and merge them in Go | The coordinator would need a second parser of the file, which could disagree with the first. |
| **Send the patch as a message: for each tie, the fields that it sets** | The message must mean exactly what the JSON patch means. |

The one trap was `reverse_limit_mw`. It defaults to `limit_mw`, so `{"limit_mw": 0}` closes both directions of a tie that does not state it, and one
direction of a tie that does. The grid's message wrote both series out, and had lost that difference. It now lists the ties that state one. In a grid stored
by an earlier release, a tie with equal limits is taken not to, which errs towards closing both directions.

## Deleting

- `tieline load` makes a party's scenarios those of its folder, and names each one that it deletes.
- A local cluster deletes only the scenarios that came from its study, since `up` and `run` load too, and must not remove what a dispatcher has added.
- Deleting refuses the scenario's open runs. An area that such a run had yet to reach would otherwise plan without its patch, and the version would have half a scenario.

## The copies in old stores

A patch cannot be worked out from a copy: a difference from the present grid may be the scenario's, or a later revision of the grid, which
is the very fault. So a copy is listed as outdated, and a run that names it is turned down with the advice to load it again. On a local cluster that was
founded by eb95a54, the first `up` loaded three such scenarios again and deleted a fourth, whose folder had been removed.
