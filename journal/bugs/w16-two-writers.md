# W16: two writers mixed versions in one result folder

**State:** fixed.

**How it showed.** Two commands with the same `--out` both exited 0, and left files of two versions. `export --out`, `report --plan` and
`trace --plot` wrote in place, so a reader could find half a file.

**Cause.** Nothing kept two writers apart, and they shared the names of their partial files.

**Fix.** Writers and Tieline's own readers lock the folder. Every file is written in full under a name of its own before any is replaced, so a
full disk leaves the earlier result. The folder is not swapped as a whole, since it may hold the user's other files: for the moment of the moves it has no
`schedule.json`, and a folder that has one is whole. Single files are replaced in one step, and keep their mode and their links.

**Tests.** The last three in `tests/study/test_result.py`.

**Cost.** A command waits for another that is writing the same folder.

**A second reader** read the fix and found no way round it, but ran no new case.

**A third reader** read a folder 274 times while three processes wrote different versions into it, and killed a writer 25 times. No read was mixed. A writer that is killed leaves its partial files behind, and readers ignore them.
