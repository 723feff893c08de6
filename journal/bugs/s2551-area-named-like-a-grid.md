# S2551: `files` let everybody read an area named like `fingrid`

**State:** fixed.

**Found by** an independent test of who may see and do what.

**How it showed.** The area's file and patches had mode 644.

**Cause.** Any path that ended in `grid.json` counted as public.

**Fix.** `write_in_study` writes every file of a study, for `files`, `generate` and `import-network`. Only `grid.json`
and `scenarios/NAME/grid.json` are public.

**Test.** The first two in `tests/client/test_stored_files.py`.

**Cost.** Another user can no longer read a generated or imported area's file without a `chmod`.
