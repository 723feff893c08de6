# L563: a committed run's key was forgotten after a second restore

**State:** fixed.

**Found by** an independent check of clients' requests under load.

**How it showed.** A restore rebuilt version 2 from the areas, and it was later archived. After another restore from the same backup, `tieline run --key` with its key published version 9.

**Cause.** A rebuilt run has lost its key, and only its version has the digest. A restore from the archive looked for the key in the run alone.

**Fix.** `keyEntries` gives a recovered run its key by either route. Reading that code showed three more ways for a restore from the archive to lose a key, which a restore from the areas already allowed for. All are closed:

- The run's file is missing or cannot be read. The run is now rebuilt from its version.
- The version was given up, so the archive has only a void number. The run is now kept, if an area can still prove it.
- The backup ends with a refusal of the run that never reached a majority, so the run was pruned later.

**Cost.** Not measured. No format changes. It caused [H585](h585-a-damaged-run-file-stops-archiving.md).

**Test.** `TestAKeyOutlastsTheArchiveAndASecondRestore` failed first in each case. The case that showed the bug passes on a real cluster. The other three have only that test.
