# Acting from the page, and an area's own page

The page could only read, so a dispatcher who saw a tie trip had to find a terminal. Letting it write raised three questions: who may
act, how a forged request is stopped, and what happens when a request is sent twice. An area's operator also had no view of its plan.

## Who may act

The page's port checks the same table of roles as the API, and calls the same handlers. It offers three of the calls that change something.
Links that earlier builds had printed came with the words "whoever has a link can watch", and may be open on a wall screen. So the
right to act is stored with each new login, and is not derived from the certificate alone. That also gave us `--read-only`.

Reads that ask the same are answered together. Had actions gone the same way, two dispatchers who sent the same request would have shared one
call, recorded under the first one's name. Actions therefore bypass that queue, and a test sends the same request as two people at once.

## Forged requests

| Option | Verdict |
|---|---|
| A cookie with a CSRF token | Replicas are different origins, and a page must call the others when its own is lost. |
| Same-origin requests only, as Go's `CrossOriginProtection` has it | It stops the failover, and does not stop DNS rebinding, where the origin is the same. |
| **The login in a header, as before, and a check of `Origin` and `Host`** | Chosen. |

A replica cannot ask a dead one for its URL, so each login stores the URLs for which it was issued. In Chromium we sent `SubmitRun` from a page of another
origin, and from a domain name that was mapped to the replica's address. Both got 401, and 403 when we also gave them the secret.

## A request that is sent twice

Disabling the button stops a double click, but the page itself repeats a request at the next replica after 2.5 s. A run has a key, and cancelling twice does no harm.
Adding an outage twice does no harm either, so at first that seemed enough. But a paused replica can wake up with an old "take out" after the dispatcher has
put the tie back. A change now names the revision of the grid that it was made for. The price is that any other change of the grid in the
last few seconds makes the dispatcher ask again.

Three browsers acted through the page's own code for 80 s, beside 90 clients that read the overview twice a second. Meanwhile a replica of the coordinator was paused or killed nine times.
Each of 40 what-ifs was sent twice at once, and each became one run, started and cancelled under the right name. The audit log had exactly the 80 confirmed changes of outages, in each
dispatcher's order and name. Six calls ended with an unknown outcome and were repeated. Another 51 changes were refused because one of the other two browsers had just changed the grid.

## Physical flows

The method already computed them in order to accept an agreement, and then dropped them. A version now keeps them. The browser could not work them out, since they depend on
the areas' market flows. An area is shown only those of its own ties, because the others would tell it something about those market flows. With four areas of 12 buses each, they
agreed with the full power flow of `tieline check` to 10⁻⁷ MW, in a day-ahead and in an intraday run.

## An area's own page

One page that called both the coordinator and the gateway would have been handier. But its scripts would come from the coordinator, which could then read every plan.
So the gateway serves a second page from its own binary, with its own logins, and shares the code for logins, health and failover.

## What looking found

- With the column of physical flows, the ties' names shrank to two letters in a window of 1,050 pixels. The table now scrolls instead.
- At 420 pixels the hours under the period bars ran into each other. Only every third is now shown there.
- Local time with its zone left no room for a scenario's name in the history, so the rows leave the zone out.
- The word "held" on the map lay under an arrowhead, and now has a white outline.
