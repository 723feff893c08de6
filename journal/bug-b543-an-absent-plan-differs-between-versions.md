# B543: two missed versions differ in a kept period, on the same files

**State:** open. It is not known whether the product or the check is wrong.

**Found by** `make faults-absent-day` at 90114039, on six cores. Every other promise held.

**How it showed.** In three of 290 versions, the absent area's plan differed from that of the version before, in the one period that had since begun. In one of them only its prices did.
Each time both versions had gone on without the area, which had the same new files in both.

**Cause.** It has not been traced. The check allows this only if reads show that the gateway served no plan throughout. That commit had the fix of W465, which has since been undone.

**Test.** None in the suite.
