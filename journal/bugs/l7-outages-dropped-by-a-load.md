# L7: `LoadArea` dropped an area's outages

**State:** fixed.

**How it showed.** A forecast that was loaded through the API erased a recorded trip, and the unit was scheduled again.

**Cause.** The outages are stored in the area's file, and only the Python client carried them over.

**Fix.** The gateway carries them over itself, in `gateway/outages.go`, by the rules of `docs/outages.md`: recorded ones
always, stated ones unless the new file has `outages`, and periods with the date that they were counted from. To end a
recorded outage, a request must name the revision that it has read, and either have the field or say that it changes outages.

A key of their own was the other option. It would have left the stated outages unprotected, and the clients, replicas and
workers of protocol 3 would have gone on reading and writing them in the file.

**Test.** `TestANewFileEndsAnOutageOnlyIfItIsMeantToAndTheLogSaysSo`.

**Cost.** A gateway decodes the old and the new file at each load, and rejects outages that are not lists of objects.
`GetArea` may return other bytes than were loaded. A program that ends outages must give `replaces`. This holds once the
gateway has been upgraded, so the client still carries them over too.

**A second reader** found that a scenario's patch with the field `recorded_outages` put a tripped unit back in service for
that scenario's runs. A patch can now only add to them (`test_a_scenario_ends_no_recorded_outage`), once the workers have
been upgraded.
A file with `solver` also dropped them for good. The gateway now sets them aside until the next pglib-uc file
(`TestARecordedOutageOutlastsASpellWithAnOwnSolver`). They cannot be listed or ended in between.
