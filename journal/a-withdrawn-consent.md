# A withdrawn consent ends at once

A run kept `share_market_flows` and `share_equivalent` until it was 15 minutes old (S1080), by the rule for limits. That rule spares an honest run when a tie is narrowed. A consent is about secrecy, and its owner would rather lose the run.

| Option | Outcome |
|---|---|
| Admit every order again. | Rejected by reading. Each call would unpack the area's file twice, and a call that is being solved would still leave. |
| Read the files in force before each answer, as for offers. | Rejected by reading. On a meshed grid that is every answer. |
| Before an answer leaves, read only the revision and the patch, and the files if either has changed. | Chosen. It costs one small read of the store for each answer that rests on a consent, and nothing for the others. |

Offers go the same way, so they no longer unpack the file each time. A consent that is given again counts from the next run.
