# L396: tomorrow's folder undid today's load if it took today's place

**Found by** an independent test of [the rule of descent](../what-a-folder-descends-from.md).

**How it showed.** A derating was undone without a warning or a saved copy.

**Cause.** A folder that has been made anew may succeed the same person's loads at its path. Nothing showed whether it was new.

**Fix.** The group records when each load was noted, and a folder says when each part was made, both by the file system's clock. Only a part that was made since that load counts as made anew.
Renaming keeps the files' times of change, and `cp -a` their times of modification. A plain `cp -r` after the load has the same bytes and times as a folder that a script has
generated, so it [cannot be known](../what-a-folder-descends-from.md#what-cannot-be-known).

**Cost.** Folders that are generated in advance, and moved to one path in turn, need `--replace`, as they do under their own names.

**Test.** `test_tomorrows_folder_undoes_no_load_when_it_takes_todays_place`
