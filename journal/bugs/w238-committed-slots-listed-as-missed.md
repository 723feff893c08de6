# W238: slots that had committed were listed as missed after a restore

It was fixed together with W245, and is described in [that entry](w245-rebuilt-records.md).
