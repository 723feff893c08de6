# L396: tomorrow's folder undoes today's load if it is renamed to today's (open)

**Found by** an independent test of [the rule of descent](what-a-folder-descends-from.md).

**How it showed.** A derating was undone without a warning or a saved copy.

**Cause.** The folder cannot be told from one that was made anew from its template, which may succeed the same person's loads at that path.

**Fix.** None yet. Stopping it would make everybody who regenerates a folder from a marked template use `--replace`.

**Test.** `test_tomorrows_folder_undoes_no_load_when_it_is_renamed_to_todays` is expected to fail.
