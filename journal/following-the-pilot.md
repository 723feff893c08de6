# Following the pilot's page

A model that had written none of it followed [the page](../docs/pilot.md) with the wheel in a fresh environment, on three replicas. It then tried to break the new commands, partly with every leader killed.

| Found | Cause | Outcome |
|---|---|---|
| `revise --back-to` gave back a withdrawn `share_offers`, or any other consent. | Consents are fields of the file. | They stay withdrawn, with a warning. Undoing a mistaken withdrawal now takes a patch. |
| After `files` into a folder that had been loaded, an operator's `load` raised an accepted limit from 527 to the dispatcher's 900 MW. | The dispatcher's grid counted as the operator's own edit. | Such a folder needs `--replace grid.json` to change the accepted ties. Deleting its lineage would not do, since a path has one too. |
| Quarter-hourly limits of 300, 100, 300 and 300 gave an hour of 250 MW. | The forecasts' reader averages. | A tie's limit takes the least. An area's own lines' limits are still averaged, as the manual has always said. |
| The page's refresh was refused after any forecast. Fetching the files and importing again then kept the old network, without a word. | By their values, an older import and an operator's edit are the same. | The page fetches first, and an import names all that differs from the model. Dropping the record would lose a derating that was loaded as a patch, so B1610 stays open. |
| `report --plot` ended in a traceback. | The page installed no `analysis`. | Both mended. |
| The page's week saved 2.84 million, of which 0.92 was the fixed import from `outside`. | Closed ties close that one too, and its energy is free. | The page says to put such flows in the baseline. |

**What held.** The week's baselines equalled demand times cost, and the gains and the congestion income added up to the saving. Each period counted once, from the right version, through rolls, a lapse,
intraday runs and `run --back-to`. The referee passed the first version on its `files`. Outages and measurements outlived going back (B1611 was only its message, and [is mended](daily-work-in-python.md#what-a-revision-says)). `files` gave no party another's file.
An encrypted backup restored on another replica, with the same report afterwards, and so did a plain one of the last release. A consent that was withdrawn during a failover ended its run.
`status` foretold the runs after a wider limit, and objected to a short file and to a withdrawn consent.

The report, `files` and going back gave the same once their versions were archived.

**Not tried:** a day-ahead slot. pypowsybl's own CGMES export of its micro grids lacks the boundary set, and is refused. As XIIDM they import and join.
