# W337: what-ifs put out the REFUSED alarm

**Found by** an independent test of the operator's tools. After a refusal and 210 what-ifs, an area's page had no alarm.

**Cause.** `gateway.Changes` guessed that the last 200 answered runs reach back to the version's.

**Fix.** It reads four times as many until they do. That costs nothing more in the list while fewer than 200 runs
follow a version. At worst each poll reads all 20,000 entries, which has not been timed.

**Tests.** `TestARefusalIsFoundBehindAnyNumberOfWhatIfs`.
