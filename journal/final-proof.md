# The proof on the round's last code

These are the long runs. The [independent recorder](promise-checks.md), [real power cuts](power-cuts.md) and [1,000 nodes](thousand-nodes.md) have entries of their own.
All ran on one machine of 32 cores, which was full throughout, and whose host took about 8% of its time.

## The continental day

```sh
python -m bench absence --areas 60 --ties 150 --periods 192 --period-minutes 15 --fleet pglib --networks all --buses 100 --seed 44003
```

It ran at d001542b on 20 cores, with two what-ifs open at all times, and took about 60 GB. **It hung after 82 of its 97 versions,**
through [H38](bugs/h38-worker-that-waits-for-ever.md). The record is judged only at the end, so **no version was checked independently.**

| | |
|---|---|
| The cold run, with every area's tail | 145 s |
| 81 updates, 73 of them with one to three areas absent | Median 20 s, worst **128 s**. 23 took over 30 s, and 18 over 60 s. |
| The roll | **Refused once,** in 0.3 s. One of three absent areas had a vote without a plan for the tail, although its file had the data. No log says why. It committed once they were back. |
| What-ifs | 550 evaluated, most of them after the hang. One was **refused** at its deadline of 15 minutes, since publishing runs filled the cores. |
| A replica of the coordinator | At most 555 MB of its own memory, in three samples |

The one long update that was traced had agreed after 42 s, and then searched for a cheaper schedule until its two minutes were over.

## The fault runs

These ran at 3dc2b555, each on three or four cores of its own, which it filled. Only H38's fix, in the Python client, changed the product afterwards.

| Run | Result |
|---|---|
| `faults-restores`, `-absent`, `-hold`, `-archive`, `-held-bids` | Every promise kept |
| `faults` | **Failed** after 294 faults. A bit that was flipped in a running gateway's database ended that replica with a stack overflow in bbolt's search, which breaks *stays up*, *available* and *prompt*. The run stopped there, without the last reads that *atomic* and *one outcome* need. Not fixed. |
| `faults-day`, `-events` | **Failed** *prompt* (23 and 8 times) and *once a slot* (6 and 2 times). Every other promise was kept. Overload is likely, but not shown. |
| `faults-storage` | Stopped unfinished after an hour |
| `faults-slow` | Stopped after two minutes, to free its cores |
| The other ten `faults-*` targets, and `chains` | **Not run,** for lack of time |
| `fuzz`, at 20 s for each target | Passed |
| `go test -race -short`, without the simulator and the fault tests | Passed |
| `planted`, at 8f7a2420, on cores that other work shared | Of 19 bugs, 11 were caught, **four were missed** and four were not tried. |

The four were `unchecked-comparison`, `plans-the-past`, `archive-drops-plans` and `outage-erases-others`. Their runs broke other promises than the one expected,
with late replies and refusals that suggest overload. They were not repeated on free cores. B16 and H17 were not worked on.

## The suite

It passed at cffa3ee6, and **failed** at 0a80d8ab, in `test_a_restored_archive_is_on_disk`. There strace itself ended with an error from `PTRACE_LISTEN`.
A small Go program that exits while it collects garbage gave the same error in 13 of 24,000 traces, and in none of 24,000 without Go's pre-emption by signals.
The test now turns that off. Its assertions are unchanged.
