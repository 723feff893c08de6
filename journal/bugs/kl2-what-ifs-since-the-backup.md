# KL2: a restore forgot the what-ifs since its backup

**Found by** [a check of the promises](../promise-checks.md).

**How it showed.** A quota of 2 gave 3 what-ifs. Since [S203](s203-consents-after-a-restore.md) a restore closes quotas and caps, but one that was set again still began afresh.

**Cause.** Their use was recorded only on the disks that were lost.

**Fix.** The other side of the border keeps a record too.

- An operator's what-if carries a *charge* to every area: its time, and a tag that only the coordinator can make or read. A restored coordinator asks for them and counts each true one
  once. One honest area is enough, so an operator gains nothing by hiding its own. No area learns whose what-if it was, or can charge another.
- The coordinator keeps a small note of each what-if. A restored gateway counts those that its backup has not heard of.

To treat every quota as used up at a restore would have been simpler, but would refuse what-ifs for a whole `--per` although none was used.

**Cost.** One small record for each what-if, in writes that were made anyway. A restored gateway dates a what-if by its end, and also counts one that was cancelled before it arrived.

**Limit.** An area keeps 10,000 charges, and the coordinator the notes of its last 2,000 runs without a version. What-ifs from before the upgrade have neither. If both sides are restored, no record is left.

**Tests.** `test_a_quota_that_is_set_again_counts_the_what_ifs_since_the_backup` and `test_a_cap_that_is_set_again_counts_the_what_ifs_since_the_backup` failed first.
See also `TestAnAreaCanNeitherHideNorInventACharge`.
