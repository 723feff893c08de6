# What a restore must not do

Reconciliation gave a restored group its versions back, and then let it carry on. Two things went wrong after that.

## It published on the backup's files

The backup's timetable resumed on the backup's grid, and published 94 MW on a tie that had since been derated to 20. A restored gateway did the same with
old forecasts and without newer outages. The documents said to load the files again, and nothing enforced it. The simulator found it too, once it
checked that no version rests on older files: with [overtaken runs](overtaken-runs.md) mended, both failures that were left came after a restore.

The write that ends a reconciliation now marks the group's files as unconfirmed. The question was what should remove the mark.

| | Against |
|---|---|
| Any load of a file | A forecasting job would remove it within minutes, with the lost outages still lost. A load of the grid would remove it before the scenarios were loaded. |
| Recover the grid from the areas' last version | That has the limits of one horizon under one scenario, and nothing of an area's own files. |
| **A call of its own, which `tieline load` makes last and `tieline confirm` makes alone** | A program that uses the API must make it too. |

A run is accepted and then refused, so that a slot's record and the page show the reason. Whether the grid was confirmed is noted at submission,
since a run that is taken up just after the confirmation still has the backup's grid. What-ifs go on, since they publish nothing.

## It overwrote its archive

The areas remember flows, but no prices. The restored coordinator rebuilt its versions from them, and archived the result over the good files.

- A file is now put in place by a hard link, which fails if the name exists, instead of a rename. If the file is there and readable it stands, and the store's copy is dropped.
- Recovery reads the archive first, and gets back prices, runs and keys. It believes a file only if no member area contradicts it and the archive has the same
  previous version as the store. A folder that is not mounted costs nothing for good: the rebuilt versions give way to the files when their turn comes to be archived.
- A restored gateway takes its plans from its archive in the same way.

**A second cause.** `export`, `report` and `diff` failed for every rebuilt version, archived or not, because its grid had no periods. It now has them, and only its prices are unknown.
