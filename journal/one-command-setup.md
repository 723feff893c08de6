# Setting up with one command a machine, and renewal

An area of three replicas and a worker took 24 commands, and eight files had to be carried between machines. Each yearly renewal repeated half of that.
Two rules had to stay: a private key never leaves its machine, and the authority's key is on no node. The options below were weighed by argument, and only the chosen ones were built.

## Enrolment

| Option | Against it |
|---|---|
| A bundle for each machine, with its key | Keys would be made elsewhere, and lie in mailboxes. |
| The machines call the administrator | That needs a port open on the machine with the authority's key. |
| A running replica signs for newcomers | One stolen replica could then be anybody in its party, and the first replica has nobody to ask. |
| **The administrator calls the machines** | Both commands must run at the same time. |

The firewalls already let staff reach each replica's port, so the last option needs no new rule, and it tests the address too. The messages are Fernet tokens under a
256-bit code. Python 3.11 has no TLS with a shared key, and a short code would need a password-authenticated exchange.

The danger is `init`: a replica that has lost its disk would vote with an empty store. The party therefore decides, and not the machine. A replica founds only if no
certificate of its name can have been used, and no member of its group is serving. A machine starts only after the party has recorded that it may, so an enrolment that broke off can be repeated.

The tests use real processes, but a stand-in for `systemctl`. **The units have not been started by `enrol join` under a real systemd.**

## Renewal

An intermediate authority on the replicas would renew with the administrator's machine off, but has the third option's fault. Instead that machine certifies the *same* key again.
Such a certificate is public and needs no request, so it travels in the trust file, which is already replicated and reaches workers that were down. The daemon gained about 50 lines.

The costs: keys are not replaced unless somebody asks, and the machine must be on once in four months. The warning at 30 days stays for that case.

Two rules follow. `revoke --superseded` now revokes earlier keys, and not earlier certificates, or it would cut off a holder that has not yet fetched its renewal.
And a backup of the party's folder goes stale without anybody having touched it, so the register learns of renewals from the trust file, and can still revoke them.

## A second reader

The runbook was followed from a built wheel. `enrol join` ran as root without `--dir`, on overlays in a private mount namespace, with the real
`useradd` and a stand-in for `systemctl` that started the nodes as `tieline`. A real systemd, and a timer for another user than root, remain untried.

| Found | Now |
|---|---|
| `rotate`, `renew` and `retire` shut out a replica that was down. Before, issuing a certificate had implied a visit to its machine. | `retire` must see each renewal at its replica, and at each connected worker. |
| A misspelt `--set` stayed in `node.json`, so the corrected command failed too. A misspelt `--set-workers` printed "Started". | Each configuration is checked, with the new `tielined check`, and put back if it is bad. |
| One machine's failure ended the administrator's command, and with it the other machines' codes. | It goes on calling. |
| If `/var/lib/tieline` existed, as a mount point does, `useradd` left it to root and enrolment failed. | It is given to `tieline`. |
| An interrupted `setup` could not be repeated. An interrupted `init` counted as done (found by reading). | Both go on. |

These worked: the areas `zürich ost` and `東京`, a machine with only workers, a replica that was down during a renewal, the old certificates' expiry
after it, revocation after it, a replaced replica, and a group of one that moved.

Two gaps remain. `renew` certifies a holder's newest key, so after a grant that was signed but never accepted the node keeps its old certificate, and only the
warning at 30 days shows it. And once the authority expires before a worker's certificate, replicas report the authority in its place, so
`renew` and `retire` do not see that worker. Both were found by reading.
