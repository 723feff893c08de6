# Folders and names

## The problem

A reader could not tell the architecture from the tree. `internal/` had 29 folders side by side, with
nothing to show that `publish` is pure and `replica` is not. In Python, `area/` mixed the model, the
searches, the tasks and the validator, and `api`, `exports` and `client` were hard to tell apart. The layers
were stated in a document, and nothing checked them. Several names were metaphors of our own.

## Go

| Option | Verdict |
|---|---|
| Put `store` in `platform`, beside `replica` | No. The protocols import `store`, and `archive` imports `publish`, so `protocol` and `platform` would import each other. |
| Put `store`, `machine` and `clock` in `protocol` | No. `machine` starts goroutines and reads the real clock, so the layer would not be pure. |
| Give those three a layer of their own, `host` | **Chosen.** |

`input` (10 lines) went into `machine`, and `gridpatch`, which had one caller, into `coordinator`. `durable`
(41 lines) stays, because the archive, the configuration and etcd's files all need it, and it belongs to none of them.
The compiler already forbids a circle of packages, so the test of the layers is 70 lines on `go/parser` and needs no tool.

## Python

Users' scripts and nodes' files name `tieline.client`, `tieline.adapter`, `tieline.generate` and
`tieline.solvers`.

| Option | Verdict |
|---|---|
| Four packages, one for each audience, and modules that forward the old names | No. Each public thing would have two names, and the documents would teach the one that the tree does not show. |
| Leave the public packages where they are, and group the rest | **Chosen.** There are no forwarding modules. The price is that `solvers` lies beside `area` and not inside it. |

import-linter checks the layers, and counts imports inside functions and those for type checking too.
We expected one circle, between `api` and `exports`. There were more:

| Circle | What ended it |
|---|---|
| `Schedule` called its plot and its exports, which took a `Schedule`. `Trace` did the same. | The data is a class of its own (`ScheduleData`, `Round`), below both. |
| `study` imported `adapter` for the solver's interface, and `adapter.pypsa` imported `study`. | The interface is in `common`, and `adapter` exports it. |
| The move would have made another: the worker imported `party`, and `cluster` imports `area`. | Exchanging trust files and checking their signatures are client calls, and are now in `client`. |

## Names

| Before | Now |
|---|---|
| errand, chore, turnstile | effect, periodic effect, semaphore |
| desk, office, testimony | frontend, leadership, recollections (the message's own name) |
| vigil, beacon, paperwork | watchdog, activity file, overhead |
| whole, short, charge, block | integral, shortfall, bid curve, bid step |
| the stage "commit" | "fix", with the same number |

What users have written down keeps its name: `Charge`, `blocks` and `Request.whole` in `tieline.adapter`, and the
setting `beacons` in a worker's file. "Witness" stays, since both replication and optimisation use it as we do.

## etcd's private fields

`routeEtcd` and `disk.Guard` reach eight private fields by reflection, because etcd has no hook for either.
A renamed field used to show as a panic in every test, and a new transport or a new copy of the store would not
have shown at all. Tests now name the field that has changed, list the transports and stores, and fail on any new release
until a person has read it.
