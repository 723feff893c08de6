# W2258: `check` condemned a version that 01ec76e4 had published after a lapse

**State:** fixed for built-in stores. Lapses of that release with PyPSA stores or model files were not tried.

**Found by** an independent test of upgrades.

**How it showed.** A store was measured in a lapse. After the upgrade, `check` said of that version that the store's level
exceeded what came in by 100 MWh.

**Cause.** That release planned a lapse's periods too, with allowances for stores, and noted in the plan when they ended.
The rule had been deleted together with the reading of that note.

**Fix.** A plan with the note is checked with those allowances, in those periods only. No run passes the note on.

**Test.** `test_a_lapse_that_an_earlier_release_planned_is_checked_by_its_rules`.
