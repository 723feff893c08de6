# B643: a patch merged a new twin's file into the old twin

**Found by** an independent test of the connectors.

**How it showed.** After `tieline revise --patch` with `{"twin": "new.json"}`, the twin still had a unit that the new file lacks.

**Cause.** The file's content took the place of its name before the patch was merged.

**Fix.** In a patch that content is marked as replacing the old. The mark is in the patch itself, since a scenario's is stored and merged later. An object under `twin` is still merged.

**Test.** `test_a_patch_that_names_a_file_replaces_the_twin`.

**Cost.** A scenario's patch that was loaded earlier is merged as before until it is loaded again.
