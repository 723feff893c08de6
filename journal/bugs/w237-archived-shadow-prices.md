# W237: archived versions lost their shadow prices after a restore

It was fixed together with W245, and is described in [that entry](w245-rebuilt-records.md).
