# W61: The Egret example invented line limits when reactances were in ohms

**State:** fixed.

**How it showed.** An independent tester of the connectors found it. With a reactance of 30, a radial line of 2,000 MW was held to 524 MW, and a schedule 2.7 times too dear was published, without a gap bound.

**Cause.** The example divided every reactance by a fixed number, to keep the angles within Egret's limits. The file fixes no unit for a reactance.

**Fix.** The divisor grows with the file's own reactances and limits.

**Test.** `test_a_line_carries_its_limit_whatever_the_unit_of_its_reactance`, which failed before the fix.

**Cost.** None.

**A second reader** gave a real cluster a loop with reactances from 0.001 to 30, and limits of 40 MW and of a million. The example's dispatch was that of the built-in solver.
