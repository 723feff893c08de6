# W60: The API ignored a misspelt field, and could publish a what-if

**State:** fixed.

**How it showed.** An independent tester of the clients found it. `SubmitRun` with `"whatif": true` committed the scenario as a version. Other slips took a tie out for good, or stopped the timetable.

**Cause.** The library's JSON codec drops unknown fields. [Files reject them](unknown-fields.md), for a reason that holds here too.

**Fix.** A JSON request with an unknown field is `invalid_argument`, and the error names the field. The binary form, which nodes and the shipped clients use, still ignores them. So does the page's own port, since an open page may be of a later release.

**Test.** `TestAMisspeltFieldOfAJSONRequestIsBadInput`, which failed before the fix.

**Cost.** A program that sends JSON with fields of its own must stop doing so.
