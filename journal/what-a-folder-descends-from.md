# What a folder descends from

## The problem

[The first rule](loading-a-folder.md) kept a record for each path, and guessed for a folder without one: from the loader,
from the number of earlier contents, and from the fields that it changed. Each guess lost a confirmed load (L202, L203,
L205, L206, KL1, KL6). No guess can work, since tomorrow's folder and an edited old copy can have the same bytes.

## The options

They were weighed by their cases, and only the last was built.

| Option | Why not |
|---|---|
| Stop every folder that has no record | A folder for each day would need `--replace`, and people would script it. |
| Write the loaded digests into the folder | They cannot be written together with the change, and are false after a restore or on another cluster. |
| Write only the last load's id | After a restore or an interrupted load, the group does not know it. |
| **Append a random id before each load, and have the group record the load under it** | |

The group takes the newest id that it knows. One that never arrived, went elsewhere or was undone is passed over, so
those cases need no rule. The file is not hidden: `cp old/* new/` would bring the old files and leave the new evidence.

A folder that cannot show a load has a second record, by path and person. That serves read-only and regenerated folders.
A person is the certificate's name together with the place of the credentials. A folder that has lost its file succeeds
only that person's own loads.

Each part also keeps the digests of its earlier contents: 5,000 for a file, and 100 for a patch. They show an old file
in a current folder.

## What the tests changed

- The random histories found that `--replace` over a revision, with an unchanged file, left no trace in the part's history.
- 16 of 6,000 histories then failed. In the two that were read, a copy brought back a patch that had been both loaded and
  deleted since its own last load: absent then and absent now had passed for unchanged. Loads now have serial numbers, and
  all 16 pass.
- A copy with an older id was at first always stopped. But an independent load script makes its folder anew from one
  template before each load, which is a fair way to regenerate one. So the record noted where its folder was copied from,
  until an old draft passed for such a copy ([U1](bugs/u1-template-copied-again.md)).

## What cannot be known

- An old file that is edited and put into a current folder looks like any other edit.
- So does an old copy without its `tieline-loads.txt`, at the path from which the same credentials last loaded. It can
  replace only what those credentials loaded. The same goes for a copy of the template, or of tomorrow's folder, whose
  file has been written since that load ([L396](bugs/l396-renamed-folder.md)).

## What it costs

- A new folder that is no copy of a loaded one needs `--replace` wherever it differs.
- A group remembers 200 loads and 200 paths. A copy that is older than that, and has never been loaded, descends from nothing.
- `up` writes a file into the study.
- Little time. With three areas of 300 to 400 units, a load of one edit took 1.09 to 1.23 s, against 1.07 to 1.22 s before
  (four alternating runs on three cores).

## Checks

The random histories fail on 9 of their 150 seeds without the rule about earlier contents, and on 86 if a new folder may
succeed its own loader. On a cluster that a60cfe41 had loaded, the edited folder and a copy of it loaded, and an older copy was stopped.
