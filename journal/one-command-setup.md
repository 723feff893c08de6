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
