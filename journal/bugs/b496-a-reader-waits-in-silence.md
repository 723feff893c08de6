# B496: `report` and `diff` waited in silence for the coordinator

**State:** fixed.

**Found by** an independent test of the clients, as a lead.

**How it showed.** With the coordinator down, `diff` in an area with a standing vote printed nothing for 42 s, and then only `cannot connect`. `diff 1 2` answered in 7 s.

**Cause.** Such a gateway cannot name the latest version. Its reason was dropped, and the command went back to the coordinator.

**Fix.** Before that wait, the command gives the gateway's reason, and says that versions can be read by number. In the same trial it did so after 12 s. It still waits, since the coordinator may return.

**Test.** `test_a_reader_says_why_it_waits_before_it_does`
