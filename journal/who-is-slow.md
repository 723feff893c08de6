# Who is slow

## The problem

An area was slow once one call took over 3 s and five times the median area's. Among 60 areas of 300 to 800 units in quarter-hours, calls take
0.2 to 5 s, so the largest areas always met that test. They were then asked for whole plans, which cost them many times a pricing call, with a
fresh series of rounds for all the others after each. One four-area run with 120 buses took 101 core-seconds when the coordinator waited, and was
stopped unfinished at 654 when it did not.

## The rule

A round lasts as long as its slowest call. To leave an area out therefore saves only the time by which it is behind the *next slowest*, and the
median says nothing of that. Areas are now slow only above a gap of a factor of five in the sorted times of the calls, or three for calls of over 20 s.
Sizes spread the times without a gap, and load stretches them all alike. One long call of an area that has been quick does not count, nor does a search under 20 s.

| Option | Result |
|---|---|
| Five times the median | By construction the largest of 60 areas are slow, since their calls span a factor of 25. |
| A share of the deadline | Not built. A shorter deadline would switch more large areas to plans, which take them longer. |
| A gap of 2.5 for long calls | 2 false findings in 36,000 modelled calls, under sevenfold load. |
| **A gap of 3 for long calls** | None, and three areas at 40 s were found in every round (`pace_test.go`). |
