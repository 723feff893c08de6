# U2: a fifth measurement dropped one that no run had counted

**State:** fixed.

**Found by** a reading of the journal and the manual, and then shown on a cluster.

**How it showed.** Four wrong levels were stated and withdrawn. They had pushed out the true one, and the lake opened at
900 MWh instead of 100.

**Cause.** The gateway kept four times for each unit and store, whether they stood or not.

**Fix.** `areafiles/pruning.go` drops a measurement only once a later one, which nobody can withdraw, has taken its
place. A new one that is too old for any run is rejected. See [the present](../the-present.md).

**Test.** `TestPruningChangesNoMeasurementThatARunCounts` compares the record with a list of all that was stated.
`TestANewMeasurementThatNoRunCouldCountIsRejected` has the bound.

**Cost.** A file with a new measurement that is too old to count is now bad input.
