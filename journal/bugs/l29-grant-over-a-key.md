# L29: a grant could replace the authority's key

**State:** fixed.

**How it showed.** `party sign north request.pem --out north/ca.key` exited 0, and the party's only copy of its key was gone. The same went for `trust.json` and for a holder's key.

**Cause.** `--out` replaced any plain file.

**Fix.** It is bad input if the file holds a private key, or is in the party's folder and is no grant. Nothing has been issued by then.

**Test.** `test_a_grant_replaces_no_key_and_no_file_of_its_party`, whose five cases failed first.

**Cost.** None. The `--out` of other commands, which have nothing to do with keys, still replaces the file that it names.

About 50 command lines of `party`, `leave`, `confirm` and the importers were tried with it, most of them bad. None that ended with status 2 had changed a file.

**A second reader** saw a grant replace a grant, in the party's folder and outside it, but no card or issued certificate. A hard link to `trust.json` was replaced, and the party's own file stayed.
That reader also mended two slips that those lines had shown. `party found` took an `--area` that no grid can list, such as `a/b`, and now rejects it before it writes anything
(`test_no_party_is_founded_for_an_area_that_no_grid_can_list`). And `party expel` called the coordination service `None`. Both tests failed first.

**A third reader** only read those two changes, and found no fault. `party found` applies the same check to a name as a study's files do.

**A third reader** only read those two changes, and found no fault. `party found` applies the same check as a grid does to its areas' names, before it writes anything.
