"""What a gateway has made of the outages and measurements in a new file."""

import re
from contextlib import suppress

from tieline.client.errors import UnavailableError
from tieline.client.gateway import Gateway

_ENTRIES_SEARCHED = 5


def recorded_events(gateway: Gateway, revision: int) -> list[str]:
    """A sentence for each that this revision has added, dated or withdrawn, from the audit log."""
    with suppress(UnavailableError):  # The revision is stored all the same.
        for entry in gateway.audit(_ENTRIES_SEARCHED):
            if found := re.fullmatch(rf"loaded revision {revision} of \S+[:;] (.*)", entry.text):
                return [f"{text[:1].upper()}{text[1:]}." for text in found[1].split("; ")]
    return []
