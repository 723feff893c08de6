# Several calls to an area at once

An area has about 80 workers, and a run used one. To try several things side by side, a run needs several calls
open in one area. "One call an area" was assumed in the coordinator, the order, the gateway and the pool. All four
are now keyed by *branch*: a sequence of calls, each of which continues from the one before.

Everything here was tested in the simulator, and once on real processes. No speed-up has been measured.

## How a call is withdrawn

| Option | |
|---|---|
| One order lists all of an area's calls | Every change sends every task again, and a task of a full-size area is several kilobytes. |
| An order without a task means "stop" | It must be repeated until it is acknowledged, and a new coordinator does not know what its predecessor had opened. |
| **The agenda lists the open orders** | The coordinator withdraws a call by forgetting it. A lost agenda is mended by the next, 250 ms later. |

A new coordinator repeats a few rounds before it asks for the call that is under way, so calls of an earlier epoch
are left alone for 5 s. The list also tells a new gateway leader that an order is on its way, so it asks a worker to
keep a finished result that it would otherwise have thrown away.

The worker needed a change too. It keeps a pre-empted background call for as long as the call's *run* may come back,
so a withdrawn side branch would have gone on computing. It now names the call, and the gateway says whether to drop it.

## Which worker

A background solve can be paused at once. A foreground solve has a second to finish, and then costs a restart. If side
branches owned every spare worker, a new publishing run or a takeover would wait for that. If they were all in the
background, they would be paused whenever half of a shared machine is busy. So they own all the spare workers **but one**.
That one also keeps the what-ifs from starving.

Two designs were dropped on paper:

- *What-ifs' side branches take the seats that are left.* With every seat taken by main lines that have ended, no side
  branch gets one and no what-if ever ends. A side branch may now share its run's seat.
- *On a shared worker, side branches get a fixed head start.* The fair queue forgets unused time beyond 5 s, so a longer
  head start starves the what-ifs for ever. They get a weight of four instead.

When a long call is replaced, its worker will probably restart its solver, so the branch moves to another at once. The
price is a cold start if the first worker would have come back quickly.

## What a gateway keeps

With one list of the last 200 results, a busy branch would push out the state of one that is waiting. Each branch
now has its own. No count is enough for the plans behind a run's best agreement, which may be any number of attempts old, so an
order can name up to 64 states to keep. A negotiation supplies them through `coordinator.StateKeeper`.

## What is left

A gateway stores one result of a run at a time, because each write also updates the run's entry in the list of answered
runs. So the main line's answer can wait for one store write of a side branch, though never for a solve.

## What went wrong

- A check that no plan is ever reported lost failed at seed 781. The run had been decided, and a late order found its
  plans rightly deleted. The check now applies to undecided runs.
- The first bug that was planted to test the new checks, a side branch that keeps its old job for a new task, did not give a
  wrong answer: a job is named by its content. A result that is named by its round alone does, and is caught at seed 2.
- A new gateway leader gave a job to an idle worker before the worker that held it had called, so that a story counted ten
  solves for nine calls. That race was there before, but now it takes a worker from a side branch. For its first 0.75 s a leader
  therefore starts no run that is under way on a cold worker, and it recognises the jobs that its predecessor gave out.
- These changes shifted the simulator's random numbers, and seed 100 of the schedules with a wrong clock and a timetable found an
  unrelated bug. With one clock 0.4 s behind, stopping the timetable just after a slot had opened left that slot unrecorded.
  The call now has the client try again until all the agreeing clocks have reached the slot.
