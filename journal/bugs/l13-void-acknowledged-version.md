# L13: A restore could void an acknowledged version

**State:** fixed.

**How it showed.** All areas had prepared, the coordinator committed and told the client, and its disks were lost before any area heard. The restored coordinator had to give the number up.

**Cause.** For a moment only the coordinator's disks knew a decision that a client had been told.

**Fix.** The decision also marks its version as unheard. Gateways are told at once, and say in a receipt that they have installed it, after which the leader removes the mark. Until then any response that would show the
version waits for up to 2.5 s, and then gives `unavailable`. A refusal stays readable, although it names the version that it kept.

**Tests.** `TestAVersionIsUnheardUntilAnAreaHasInstalledIt`, `TestNoClientIsToldOfAVersionThatNoAreaHas`.

**Cost.** A client hears of a commit one round trip to the quickest gateway and two writes later. If every gateway is lost between its vote and the decision, the coordinator shows neither the latest version, nor that run, nor a list that
has it, until one is back. `Receipt.installed_version` repeats a number that the coordinator gave. It holds once the coordinator and all gateways have upgraded: an earlier gateway's receipt counts as a yes, and
nothing is held back under an earlier leader. One area's word is taken, so the version can still be lost if that area is restored as well.

**A second reader** compared every response of the API with those that are held back, and found none that shows a schedule or a commit too early. A refusal, a what-if and a metric can name the number. With real
processes, runs committed under every mix of 5489f1a and this release. With every gateway dead, a coordinator of three that was killed and restarted gave the latest version within about a second.

**A third reader** polled the coordinator during a run, killed every process as soon as it showed the new version, and restored it from a backup of before. In four trials of four, with groups of one, that version came back with its flows.
