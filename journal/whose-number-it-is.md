# Knowing whose number it is

## The problem

A refresh keeps what the operator has stated, and has the rest follow the model. It told the two apart by equality, in three places. A period
with the usual value was unset, a field with the last import's value was unedited, and a grid descended from whichever import it agreed with.
An operator's number is often the model's, since both come from the same ratings, so each guess had its wrong answer (W2950, W3140, W2867).

We first wrote the check, `tests/generate/test_refresh_stories.py`. It draws edits, tables, ratings, outages and fetches with only three numbers,
and compares each step with a ledger of what was stated. All twelve of its stories failed.

## Options

| Option | Why it lost or won |
|---|---|
| Keep every list whole | It is 33868b8a's rule, under which a derating is ignored once a table has narrowed one hour (W2873). |
| `null` in the periods that no table has set | Every reader of a series, in Go and in operators' own solvers, would have to fill it in. |
| Keep the tables in `.imported` | Tables are loaded at the service, and reach the folder only through `tieline files`. |
| The note names the unset periods | Chosen. A note without them, as earlier releases wrote it, then means that all are set, which is how those releases treated it. |
| Mark every difference that agrees with the new model as an edit | A grid fetched from the dispatcher may have the new rating from an import there, and a crash leaves new files beside old records. Both would pin the model's values for good. |
| Mark it only if the file names the import that it is compared with | Chosen. The coordinator keeps the grid's name for that, which also ended the guess at a grid's descent. |

Only the chosen options were built. A refresh now takes the tables off a file, merges plain numbers, imposes outages, and lays the tables over
the result. So the merge and the outages no longer have rules of their own for a table's list.

An element's state is decided before pypowsybl reads a CGMES file, by opening its terminals there (W2951). Whether a branch that no area has is
out of service or gone is asked of the model, in `dead_ends.py` (W2953).

Sixty further stories then found two faults in the first version, both where a line moved between areas. An unused area's file brought an old
table back, and an edit lost its mark in a file that was new. Their seeds are in the test.

## What a file cannot show

- An edit that changes nothing, and one that is made and undone between two imports.
- Whether an edit back to the model's number is meant to last. It follows the model from then on.
- Whose a value is in a grid from another folder's import, if the model here differs from it. It is kept and named, as an edit is. It follows the
  model once a model here has had the same number (W3161).
