# Unknown fields

**The problem.** The readers ignored any field that they did not know, so that pglib-uc's `name` would pass. A tie trip
written `{"limit": 0}` therefore validated and changed nothing, and so did `demmand`, `ramp_MW` and `storage_units`.

**Options.**

| | Paths and suggestions | `x-` notes | A misspelt `null` in a patch |
|---|---|---|---|
| Pydantic's `extra="forbid"` | Path only | No | Not seen |
| A validator on each model | Yes | Yes | Not seen |
| One walk over the document and its model (chosen) | Yes | Yes | Seen |

Only the third was built. A merge patch's `null` leaves no trace in the patched document, so no check of that document
can find it. The patch needs a walk of its own in any case, and the file's check shares its table of fields. The walk runs
before the models do, so `period` is reported as a misspelling and not as a missing `periods`. On an area of 800 units it
takes 7 ms of the 34 ms in which the file is read. All of pglib-uc's files stay valid.

**The same mistake elsewhere.**

- `{"ties": {"nm-vb-l": null}}` misspells a name and not a field, with the same effect. RFC 7386 makes it a patch that does
  nothing. We refuse it. The price is that a scenario which removes a tie becomes invalid once the grid loses that tie.
- A `null` for an unknown field that the file really has is allowed. Otherwise no patch could repair a stored file.
- A patch in the wrong place, such as `scenarios/s/area/a.json`, was never read. It is now an error.
- Go's `DisallowUnknownFields` gave no path and took `Data_Dir` for `data_dir`.
- Results and the file of market codes are checked too. Trust files and cards are not: programs write and sign them.

Fields that the format reserves for later (`reactance` on a tie, and the prices of a shortage) are refused as not
supported yet. Ignoring one would give a schedule for another problem than the one that was stated.

**What failed.** The first version reported the key `""` with an empty path, which the existing fuzz test caught at once.
