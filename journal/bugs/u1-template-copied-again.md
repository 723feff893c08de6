# U1: an old copy of a folder undid a newer load

**State:** fixed.

**Found by** a reading of the journal and the manual, and then shown on a cluster.

**How it showed.** A draft was copied into the place of a folder from which a newer forecast had been loaded. It loaded,
and the forecast was gone.

**Cause.** A copy of a template with new file times was taken to succeed the last copy at that path. Nothing tells it
from an old draft.

**Fix.** `copiedAgain` is deleted. A copy descends from its template's load and no other.

**Test.** `TestACopyOfATemplateUndoesNoLoadFromItsPath`, and
`test_a_second_copy_of_a_template_undoes_no_load_of_the_first`.

**Cost.** A job that copies a loaded template for each load needs `--replace`, or must leave `tieline-loads.txt` out of
the copy.
