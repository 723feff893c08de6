# B13: A run without a schedule used up the time of a later one

**State:** fixed.

**How it showed.** With one worker in an area, two runs were submitted a second apart, with a minute each. The first had no
schedule, and the second was refused at its deadline after a few rounds.

**The cause.** The earlier deadline kept the worker for 300 rounds, however long those took.

**The fix.** A run that has gone ten rounds without a new stage or a halved mismatch goes behind the others, once a run with a
later deadline has used half of its own time. A slot's run still keeps the second half of its slot. The coordinator decides, and
says so in the agenda, so every area ranks alike (`coordinator/headway.go`).

**Tests.** `TestARunThatMakesNoHeadwayLeavesALaterOneHalfOfItsTime`, also with two such runs and with a failover. It fails without the fix.
`TestARunThatMakesHeadwayKeepsItsWorker` shows that a slow run which converges is left alone.

**Cost.** A hard run cannot be told from a hopeless one. If it has stalled when a later run is half over, it now loses its worker, and
may miss a deadline that it would have met. `Agenda.giving_way` crosses the border, and points only to runs that the agenda lists anyway.
A gateway of protocol 3 ignores it, so the rule holds once all have upgraded.

**What failed.** At first a run did not give way to one that had stalled too. The later run then lost the worker again on its first plateau.

**A second reader** used real processes, one worker an area and calls of 0.4 s. A run without a schedule had 60 s, and a later one 62 s. The later one committed after 46 s.
