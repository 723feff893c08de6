# A gross gap is not inherited

## The problem

An update keeps the published flows if the old plans still fit and their gap has not grown. That gap is measured against the relaxation,
which does not notice some changes. Widening a tie from 199 to 201 MW let a unit with a minimum of 300 MW run. With ten units an area,
the update cost 60,209 where a first run cost 12,040, and every later update kept those flows. [The independent record](the-independent-record.md) found it, as W1761.

## Options

| Option | Result |
|---|---|
| Keep only if no file and no limit has changed | It would be exact. But the coordinator does not know whether an area's files have changed, and their revisions are promised to stay in the area. It was not built. |
| Search again whenever the gap is wide | Small areas' bounds never close, so nearly every repeated run among them would search again. It was not tried. |
| **Search again whenever the gap is gross,** which is over a tenth of the value traded | Both cases of `test_hidden_savings.py` start the unit. A first run already has to try to better such a gap, and so does an update beside a slow area. |

## What it leaves

- W1761 stays open for savings of under a tenth of the value traded. The same test shows that, once 5,000 MW of other trade dilute the saving.
- An unchanged run with a gross gap now searches again, which is B1690. The test that forbade this had a gap of nearly half the value traded. It is now that bug's
  expected failure, and the rule is tested at a gap of 2%. A schedule that is five times too dear seemed worse than the wait.
