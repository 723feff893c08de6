# One answer to "will the next runs work?"

## The problem

Three pieces of code answered it, each from other facts. `status` read the operator's own file. The control-room page asked the areas about the grid, once a minute.
An area's page had one flag from the coordinator and its own objection. None looked at the next slot. So pages were green above a file that began tomorrow,
a stopped neighbour or an ended horizon, and nothing warned of a day-ahead run without data. A withdrawn `share_equivalent` was foreseen by none, since it takes two areas' files.

## The options for judging a file

These were weighed, and only the last was built.

| Option | Why not |
|---|---|
| The gateway compares `start` and `time_periods`, in Go | A second copy of the rule for placing a file in time, and blind to model files and PyPSA networks. |
| The loading command states the file's reach | Outages, measurements and API clients also make revisions. |
| A worker's process for each question, as for explanations | It runs at idle priority and stands still during publishing calls, so the answer would be late just when the machine is busy. |
| **A thread of the worker** | It costs the import of the files' readers once: 0.21 s of processor time and 13 MB, in one measurement. It opens no operator's solver. |

A replica keeps the judgement until the revision or the question changes. A new question ends the workers' probes early, where they used to rest for up to 2 s.

At first an area said "not yet judged" after each load, which told the coordinator of every new forecast. It now repeats its last verdict without delay,
and has the new revision judged as soon as it is stored.

## Where it is worked out

Only the leader has streams to the areas, so the others pass the call on. Nothing runs until somebody asks, and all who ask share one answer for 2 s.
A slot is drafted by the code that starts it, on a store that drops writes.

## What is left

- `status` calls the workers' function itself for the caller's own areas, to get the text that never leaves the area. It also still reviews the nodes by itself, since that must work without a majority.
- Scenarios, and the statements that an earlier release's file may lack, are checked only by the operator's `status`. The latter opens the model.
- An age of 5 s follows from the periods (2 s kept, a poll of 1 s, up to 1 s for the worker). It was not measured on a large cluster.

## A wrong guess

A horizon in the past has not "ended" if its version was made after its end. That is a replay, and further runs work.
