# H214: the Egret example failed without thermal units

**Found by** an independent test of the connectors.

**How it showed.** An area with only wind was refused with `KeyError: 'min_up_time'`.

**Cause.** Egret cannot build a model without a thermal unit.

**Fix.** The example gives it one that is always off.

**Test.** `test_an_area_may_have_no_thermal_unit`.
