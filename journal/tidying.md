# Tidying

The whole tree was read once more after its parts had been built side by side.

## Go, the protos and the page

`deadcode -test ./...` and staticcheck found nothing, and no function of the daemon is over 50 lines.
We had expected dead options and copied blocks. What reading found was mostly things in the wrong place.

| Found | Now |
|---|---|
| Three ways to replace a file, of which the trust file's did not sync its folder | `durable.Replace` |
| `rpc` imported `replica` and `machine`, only to say who attends a leader | Package `presence` |
| `config` held an HTTP transport | `rpc.CoordinatorClients` |
| `coordinator/server` called `controlroom`, which imported `coordinator` | The control room names the two reads that it needs |
| What an area is not shown was decided in two packages | `controlroom/privacy.go` |
| Two names for a group's member; "claim" for both an epoch and a place in the pool | `identity.Member`; `pooled` |
| Copies of reading runs with their progress, of scaling a penalty, and of looking at the leader's session | One of each |
| `Replica.Leader`, which only tests call. `deadcode` misses exported methods | In `export_test.go` |

**One bug.** `bench/failover` still searched the workers' logs for the text that they had before they
became JSON. Its two "publishing" rows could never see a confirmation, and its "busiest" worker was
always the first. The published figures are older than that change.

**Left as it is.**
- `durable` is 35 lines of our own. We did not try a library for it.
- `Ledger.Follow` (slots) and `Area.Follow` (the agenda) share a verb. A planted bug's patch quotes the first.
- `Testimony.version` is the longest function. Its cases are one argument about a restore, and read best together.
- Both servers have a `session` and a `lead`. They share little but the shape.
- The page's JavaScript has no unused export, and the protos' field numbers are in stored records.
