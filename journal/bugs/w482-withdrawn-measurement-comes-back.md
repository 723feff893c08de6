# W482: of two measurements dated in the future, only the last was withdrawn

**Found by** an independent test of the fix of W454, before any release had it.

**How it showed.** The other came back the next day, and an empty lake gave 900 MWh.

**Cause.** Only a file without any new measurement withdrew one. One that another replaced became the record to fall back on, and nothing asked whether that lay ahead too.

**Fix.** A file that states another measurement also leaves the last one out, and so withdraws it if it lies ahead. The record that this uncovers is checked in the same way. That check alone would have lost the true measurement before the two mistakes.

**Test.** `TestEveryMeasurementAheadOfTheClockIsWithdrawnByLeavingItOut`, which was seen to fail without the fix.

**Cost and limits.** Each load that replaces a measurement now reads the latest version's files. That time was not measured. In a study of other days than the clock's, one that lay ahead of the latest run is forgotten once another replaces it. While no version covers the present, a mistake is not known for one, so two of them still displace the true measurement before them.
