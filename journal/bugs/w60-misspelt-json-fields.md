# W60: The API ignored a misspelt field, and could publish a what-if

**State:** fixed.

**How it showed.** An independent tester of the clients found it. `SubmitRun` with `"whatif": true` committed the scenario as a version. Other slips took a tie out for good, or stopped the timetable.

**Cause.** The library's JSON codec drops unknown fields. [Files reject them](../unknown-fields.md), for a reason that holds here too.

**Fix.** A JSON request with an unknown field is `invalid_argument`, and the error names the field. The binary form, which nodes and the shipped clients use, still ignores them. So does the page's own port, since an open page may be of a later release.

**Test.** `TestAMisspeltFieldOfAJSONRequestIsBadInput`, which failed before the fix.

**Cost.** A program that sends JSON with fields of its own must stop doing so.

**A second reader** sent misspelt fields to a real coordinator and gateway: at the top and nested, with three spellings of the content type, and as gRPC-Web. An empty body, a repeated field and a value of the wrong type were tried too. None started a run or was accepted.
The page's port does accept `SubmitRun` with `"whatif": true` as a publishing run, as said above.
