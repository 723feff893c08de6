# Trying models and tables from the manual alone

A Pyomo model with a lake and two committed units was written from the manual, and taken through an intraday run, rolls, a gap, two trips and a
standing vote on three replicas. A central solve from the published state gave the right costs. Six of seven versions that were compared were within 1 of it, and one was 0.18% dear,
inside its stated bound, after 5 s of search. Random units from a millionth to a million, with losses and with numbers for a lake's ends, agreed with
a plain LP on 116 of 120 seeds, through seven runs each. The plain LP had no solution on the other four, since nothing gives way in it.

## What broke

- **A dated model's free opening was refilled after a gap (W1025).** A file that begins after the last version's end was taken to say how its area
  stands, so it was given no past. But a model says only what it fixes. A lake with 25 MWh sold 500, and a unit jumped to 300 MW where 70 was in reach.
  Such a model now gets the past, and still has the last word on what it fixes. The first fix covered only a run from period 0, and missed one that keeps unscheduled periods.
- **A unit that was on, with an empty `mw`, was measured at 0 MW (W1026).** In a forecast an empty cell means "unknown", so the default was removed.
- **A spreadsheet's number for a date was taken for a period (W1027),** which put the measurement years ahead. A period now has four digits at most.

## Left open

- The second solve for shedding pins the market flows too, so a poor outlet at another bus cannot replace shed load (W1023). It needs the neighbours' consent.
- A tail adds yesterday's last step to the flows, and only areas with a vote are asked about it (H1021). It also repeats the published flows' rounding, and 0.0001 MW
  beyond a neighbour's reach was among the causes of one refusal.
- An infinite PyPSA capacity is a number in the file, which a patch can outgrow (H1022).
- The tenfold check on `scenarios/` was drafted and dropped (B1024). `run --scenario` loads those patches by itself and has no `--replace`, so a scenario that is meant to be impossible could not be run.
- Two swapped `from` lines in `carried` are accepted. One wrong line is rejected, since its series is then left without an opening. The rows cannot show more without guessing.
