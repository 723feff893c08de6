# W232: an IEC series' identifier changed its tie between revisions

**Found by** an independent test of the connectors.

**How it showed.** After a tie was added, series 1 was another tie in another direction.

**Cause.** Series were numbered by their position.

**Fix.** The identifier is a digest of the codes of the tie, the exporter and the importer.

**Test.** `test_a_series_keeps_its_identifier_whatever_other_ties_there_are`.
