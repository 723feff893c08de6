# News for an area's page

An area's page read only its gateway's store. So it was green while its tie was out, while runs were refused without reaching it, and while it would decline the next one
([KW12](bugs/kw12-what-an-areas-page-missed.md), [W241](bugs/w241-green-while-an-area-would-decline.md)). The options were weighed by reading, and only the last was built.

| Option | Outcome |
|---|---|
| The browser calls the coordinator too. | Rejected. It needs a second login, and a route from the operator's desk to another organisation. |
| The gateway calls the control room's API. | Rejected. A gateway sends only the messages of `border.proto`, and tests rely on that list. |
| The leader pushes the news with its heartbeat. | Rejected. Followers serve the page too, so the news would have to be stored, and every area would pay for pages that nobody has open. |
| Two reads in `border.proto`, made while a page asks | Chosen. |

Only a version's number leaves the area. No text enters, so the page words a refusal itself, and points to the control room for the rest.
The reads are calls of their own, so a coordinator that is away delays nothing else on the page.

Each replica of the coordinator reads the news at most twice a second, once for all the areas that are waiting. Nobody joins a read that has begun, so unlike a cache that stays linearizable.
