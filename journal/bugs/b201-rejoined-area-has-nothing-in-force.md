# B201: an area that had joined again could not say what was in force while cut off

It was fixed together with B331, and is described in [that entry](b331-consent-never-used-up.md).
