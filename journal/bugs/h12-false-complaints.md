# H12: one failing disk restarted every healthy replica

**State:** fixed.

A replica whose disk spoilt each copy that it received blamed the sender, which believed it and restarted. A complaint now only makes the
accused copy and check its own database, as a receiver would. It does the same if it cannot read its file while sending it. After a clean result it
rests for nine times as long as the check took.

`TestASoundMemberDoesNotBelieveThatItIsDamaged` fails without the fix.

**Cost.** Real damage is now confirmed a second or so later, plus the time of
one check, which needs room for two copies. A member that lacks that room logs the error, and is not taken to be damaged. One of an earlier build still
believes every complaint.

**A second reader** only read the fix, and found no fault. Only the member's own check can mark it as damaged after a complaint, and a complaint that arrives during that check is kept for the next.
