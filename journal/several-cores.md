# A second core for one area

## The problem

In the tail of a round, one large area computes while most cores idle. But with sixty areas on 32 cores none is idle, and threads must then cost nothing. Results must not depend on them either.

## The design

The interior-point method always cuts the horizon in two. Each half is eliminated towards the middle, which is no more work than the whole in order. A helper thread takes one half, if
`/proc/loadavg` shows an idle core. Nothing spins, and the caller takes that half itself if the helper has not begun.

The thread starts on first use, so a template has none when it forks, and it inherits a what-if's priority. The watchdog already looks at every thread.

Times are medians of alternating runs, on four shared cores of a virtual machine. To wake a thread there takes 0.2 ms.

| Work | Elapsed | Processor time | |
|---|---|---|---|
| A hydro area's step | 17 ms in place of 27 | | Kept |
| Its whole programme | 0.36 s in place of 0.49 | 14% more | Kept |
| A mesh's programme, with only the factorisation shared | 53 and 60 ms in place of 64 and 70 | 7% more | Kept |
| The same with every part of a step shared | 67 to 84 ms in place of 69 | 45 to 65% more | Dropped |
| The units' dynamic programmes on four threads | Pricing no quicker, and fixing 6 to 20% | 17% more in pricing | Dropped |

Short compiled calls pass the interpreter's lock to and fro, and each pass may put a thread to sleep. So only parts of over a millisecond gain.

## What was not built

- **More than two parts.** One in the middle of the horizon has rows at both ends, which would multiply its work, on a busy machine too.
- **Threads in the first-order method.** An iteration takes 0.1 to 0.7 ms, so they would have to spin between iterations.

Nobody has timed the second core on an idle machine of 32.
