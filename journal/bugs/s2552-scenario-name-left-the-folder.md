# S2552: A scenario's name made `files` write outside its folder

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** A scenario named `../../tomorrow` replaced a colleague's files without a word.

**Cause.** Only a study's folders had their names checked. The API took any name, and `files` joined it to the path.

**Fix.** The coordinator and the gateway store no scenario whose name is unsafe as a folder's. One that is stored
already can be run and deleted, and `files` leaves it out with a warning. `write_in_study` refuses any path that leaves
the folder.

**Test.** `TestANewScenariosNameMustBeSafeAsAFolders`, `test_a_scenarios_name_must_be_safe_as_a_folders` and
`test_no_name_leads_out_of_the_folder`.

**Cost.** A program that puts a slash or a leading dot in a scenario's name must choose another.
