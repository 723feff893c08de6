# W1632: small areas beside a slow one are dear on a solar day

**Found by** an independent test of generated days. **State:** open.

**How it shows.** Three areas of 5 to 40 units are published after 767 s, 10.5% too dear.

**Cause.** The first agreement comes after 620 s. The slow solver has closed a surplus at flows that the pump had jumped to, and its residual has risen from 9,900 to 730,000. Relief then fails, and no other attempt ends in time.

**Tried.** Its solver was called after the band's first miss, and not its third. That took three slow calls for one, and gave the same first agreement 76 s later.
Relief then happened to end, and the run was 1.1% too dear after 803 s. It was not kept, since every run beside a band would pay those calls. The same rule for relief alone was not tried.

**Test.** The long `test_a_solar_day_beside_a_slow_area_is_nearly_the_cheapest` is expected to fail.
