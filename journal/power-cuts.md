# Power cuts, with standing votes and during the migration

## The question

Does anything acknowledged vanish in real power cuts, or in partitions between sites, with standing votes in use and during the migration
of stores that 8262d353 wrote? A backup that was reported as written counts too.

One machine cannot answer that. A killed process leaves its unsynced writes in the page cache, so the fault harness cannot tell the daemon
from one that never syncs. Power was [last cut](fault-testing.md) before the rules for rejoining changed, and before there were standing votes, the
migration, or generations of backups.

## The smallest cluster that answers it

Eight machines of two cores. A cut of one machine or of a majority needs a group on three, for the coordinator and for an area with a standing vote.
That area can be absent only if it shares no machine with the coordinator. An archive is a folder that a group shares, so one area has all its replicas on one machine.

| Site | Machines | Nodes |
|---|---|---|
| Centre | 3 | The coordinator, and the area that gives no standing vote |
| North | 3 | An area with a standing vote |
| Basin | 1 | Another, with an archive |
| | 1 | The clients and their record |
