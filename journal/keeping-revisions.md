# Keeping revisions

A gateway had only the latest revision of its file, and the files behind its last 200 versions. Undoing a load needs earlier revisions, and a week's report
needs the files behind about 700 versions.

| Option | |
|---|---|
| Raise the 200 | The store grows with it, and a year's report would still fail. |
| Archive each revision under its number | A restore repeats numbers, so two histories would meet under one name in a shared folder. It also needs a second counter, fence and catching up. |
| Store each revision as a difference | Small, but one lost file takes all later ones with it. Not built. |
| **A version's files leave with it, and the store has the last 100 revisions** | Chosen. The move, the fence, mending, backups and restores are those of a plan. |

- An index in the store says which version has a revision. It is restored together with the counter, so the two always agree. It has the last 100,000, as the audit log has.
- It is the outgoing file that a load puts aside, so a store of an earlier format can go back to the revision that it had in force. The migration indexes the others that it kept.
  Their files stay in the store for good if their versions had left already: at most 168.
- The store now has 132 copies of the file where it had 200. With a shared folder, where 1,000 versions stay by default, it has 1,100, or 200 once it is half full.
- Going back strips the old file's outages and measurements, since a gateway keeps those in force for a file that is silent. Old initial conditions are marked as planned, or they would count as a measurement.

## What is left

- A revision that no version used goes after 100 more. To keep it would let the store grow without bound while no version commits.
- Each version's file is archived whole, although most differ in one series.
- The coordinator keeps no earlier `grid.json`, only each version's grid over its horizon.

## Writing the files

`import-network` at first turned the ties of a folder from `files` into fixed flows to the outside, without an error: that folder has no record of the neighbour's halves.
A tie to an area that no import has made now stays as it is.

A table of limits makes lists of single numbers, and a list ends. One narrowed hour would so have had every run refused two days later. The grid now carries the usual number
with such a list, and uses it wherever the list has none.
