# W559: a report's `output` dropped a unit that shared its name

**Found by** an independent test of the exports. **State:** fixed.

**How it showed.** With a thermal unit and a renewable of one name, the table had 20 MW where the plan had 200.

**Cause.** The kinds have separate names, and were merged into one dictionary.

**Fix.** The thermal unit keeps the name. The renewable gets the suffix `(renewable)`. A store may not have a generator's name. Other columns are as before.

**Test.** `test_the_reports_output_has_each_unit_although_kinds_share_a_name` failed first.

**Cost.** A program that read the renewable under the shared name must add the suffix.
