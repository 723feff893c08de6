# W1702: a sweep dropped the window that had the saving

**Found by** the differential check, on seed 820508. **State:** fixed.

**How it showed.** A study of twelve periods was published after 139 s of 900, 15.6% too dear and with 30 MW shed needlessly.

**Cause.** A window's rounds went on candidates that left the kept flows, and on multipliers that crept. It was dropped when they ran out, and the wider windows with it.

**Fix.** [The entry on windows](../what-a-window-spends.md) has the four changes. A sweep now ends only when no window has much left to gain, or at the gateways' limit on alternatives.

**Test.** `TestASweepEndsOnlyOnceEveryWindowIsSearchedWithTheBestFlows`, and the long `test_so_is_one_whose_windows_are_hard`.

**Cost.** A swept study waits a quarter to two thirds longer.
