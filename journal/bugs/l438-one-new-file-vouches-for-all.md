# L438: one later edit let tomorrow's folder undo today's load

**Found by** an independent test of [L396's fix](l396-renamed-folder.md).

**How it showed.** With a new scenario in the folder, its stale area file undid a derating.

**Cause.** The folder counted as new if any file was.

**Fix.** Each part has its own time, which costs a few bytes a part in each request.

**Test.** `test_tomorrows_folder_undoes_no_load_when_it_takes_todays_place`
