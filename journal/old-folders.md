# An old folder undoes a newer load

`tieline load` takes a folder, and several people have copies of it. The gateway must tell an edit from a stale copy. It does so by
inferring [what a folder descends from](what-a-folder-descends-from.md). These bugs each lost somebody's data, or were caused by the
fix of one that did.

| The rule | What broke it | The next rule |
|---|---|---|
| A part that has only ever had one content is every copy's ancestor. | A draft undid a colleague's first load ([L202](bugs/l202-old-copy-undoes-a-first-load.md)). | A folder that names no known load descends from nothing. |
| That rule | A dispatcher could not load a new folder after `up` ([H395](bugs/h395-new-folder-of-public-files.md)). | An exception for a local cluster's own study |
| A folder is known by its host and path. | Two people unpacked copies at one path ([L206](bugs/l206-old-copy-at-the-same-path.md)). | It is known by the loads that it names. |
| A new folder succeeds its loader's last load. | Tomorrow's copy undid two later loads from today's ([L203](bugs/l203-tomorrows-folder-undoes-todays.md)). | A copy descends from the last load before it was copied. |
| A folder that was made anew succeeds the same person's loads at its path. | Tomorrow's folder was renamed into today's place ([L396](bugs/l396-renamed-folder.md)). | The files' times say whether it is new. |
| A folder is new if any file is. | One new scenario vouched for a stale area file ([L438](bugs/l438-one-new-file-vouches-for-all.md)). | Each part has its own time. |
| A deletion erases a part's history. | An old copy brought back a deleted patch ([L205](bugs/l205-old-copy-brings-back-a-patch.md)). | The last 2,000 deletions keep theirs. |
| A folder with the latest load's content descends from that load. | Its next edit ended a colleague's outage ([L503](bugs/l503-an-equal-file-is-no-descent.md)). | Only the folder that made the load does. |
| That rule | Two colleagues met a conflict at every hand-over ([H540](bugs/h540-conflicts-over-kept-outages.md)). | A mark for outages that a load kept without seeing them |
| `--replace` descends from its result. | It later ended an outage that it had never had ([L564](bugs/l564-replace-and-outages-never-had.md)). | The same mark, and a digest of the outages |

Each rule made the guess finer, and one case still [cannot be known](what-a-folder-descends-from.md#what-cannot-be-known): a plain copy
has the same bytes and times as a folder that a script has just written.

The last three rows, [L7](bugs/l7-outages-dropped-by-a-load.md) and [L204](bugs/l204-load-brings-back-an-outage.md) have a second cause. Outages are
events, but were kept inside a file that other people replace.

**Not built.** A revision number for each file, with a conditional write, would replace the inference by a stated fact.
