# S1: reading a study ran its code

**State:** fixed.

**How it showed.** An area's file named `venv.__main__:Engine` as its solver. `tieline validate` imported that, which made a
virtual environment in the study and ran a `.pth` file that had come with it.

**Cause.** `find_solver` imported whatever could be imported. Only workers compared the name with their configuration.

**Fix.** `common/named_code.py` decides before anything is imported. A class is named if an option (`up --solver`) or a node's
configuration gives it, or if each package on the way to its module is the very file that lies in a folder on `PYTHONPATH`. An
empty entry there names nothing, nor does a study that lies below a named folder, nor a bare folder that shares its name with an installed module.
`__main__` and paths of attributes are refused.

Three libraries also obey a file in the current folder, which may be a study's. Numba's `.numba_config.yaml` can point its cache,
which is made of pickles, into the study. PyPSA loads `.env` if python-dotenv is installed, and that can set any variable for the
programs that we start. `matplotlibrc` can name a module as its backend. Tieline now imports all three without those files.

We found no other way. A program is named only by `--engine` or `node.json`. A PyPSA area is JSON, and none of its strings is
evaluated. The solver's process starts with `-P`, and the supervisor with `-I`.

**Test.** `tests/adapter/test_named_code.py`.

**Cost.** An engine that is only installed must now be named. A solver must be written as `module:Class`. One's own `matplotlibrc`
in the current folder applies only if the script imports matplotlib first.

**A second reader** traced which files of the current folder `conform` opens for a PyPSA area, and found two ways left. PyPSA imports matplotlib, which then read the study's
`matplotlibrc`, so a later plot in the same process would import the backend that it named. Each of the three libraries is now kept from all three files. And the name of a built-in solver counted
as named code, so a file with `"solver": "default"` had `up` import any module called `default`. Besides, `up` now gives its nodes `PYTHONPATH` as absolute
folders, since they run in folders of their own. All three have tests that failed first. An empty entry in the user's own `PYTHONPATH` is obeyed by Python before Tieline starts, and the documents now say so.
The changed cases of `test_own_file.py` are as strict as before.

**A third reader** validated a study from within its folder, with modules planted under eight names and eight solvers named, with and without the folder above on `PYTHONPATH`. Nothing ran.

**A fourth reader** ran `up`, `run`, `revise`, `check` and `central` from within a study that had 17 planted modules, a `.pth` file and seven planted programs, with solvers named in a scenario and in a file that was
loaded past the client's checks. Nothing ran. A grant could name a file, though: see [S17](s17-role-in-a-grant.md).

**A last audit** planted a module under each of 451 importable names, and twelve programs, in a study. From within it `up` started a cluster, and twelve other commands were traced. Nothing ran, and beside the study's own files they looked only for the three files above.
