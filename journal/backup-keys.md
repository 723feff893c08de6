# Which keys open a backup

A backup had an area's files and archived plans in plain text, and the coordinator's had its signing key ([KS5](bugs/ks5-stores-are-not-encrypted.md)). Encryption must not turn that leak into a loss:
backups run unattended, and the operator has never been asked to keep a key for them. The options were weighed by reading, and only the last was built.

| Option | Outcome |
|---|---|
| A passphrase | Unattended backups would keep it beside the store, or fail. |
| The writing replica's key, and a new `backup.key` in `party/` that never changes | This was the plan. But the daily `party renew` would make the key for an existing party, and nobody copies `party/` after that. Every copy would look complete, and open nothing. An administrator who has left could also read all later backups. |
| Encrypt once a person has confirmed that the key is kept | The default would still leak. |
| The keys of all the replicas, and the authority's | Chosen. The manual has always said to back up `party/` after every change, so there is no new secret, and no change to the trust file. |

The file is age's format. age's own recipients cannot be opened with a P-256 key in a file, so each key gets a stanza with Go's HPKE, and the `age` command does not read it. The keys thus both sign and agree on secrets, which HPKE's label keeps apart from other uses.

`party retire` used to destroy the old key. It now keeps it in `ca.retired.key`, or each rotation would end all earlier backups. Whoever can read that file can read the present key too.

`backup --keep` must tell the group's backups from other files, even after the replica has changed its key. So the header has two digests in the clear, of the group's identity and of its addresses. They say nothing of either.

**Cost.** Whoever loses every replica's folder and every copy of `party/` loses the backups. Each backup says so. A restore on a new machine needs `--key`, which reads standard input so that the key need not be stored there.

**Not covered.** A store and an archive lie beside the replica's key, so only an encrypted volume protects them.
