"""What a gateway has made of the outages and measurements in a new file."""

import logging
import re
from contextlib import suppress

from tieline.client.errors import UnavailableError
from tieline.client.gateway import Gateway
from tieline.study import measurements
from tieline.study.documents import Source

log = logging.getLogger(__name__)

_ENTRIES_SEARCHED = 5


def recorded_events(gateway: Gateway, revision: int) -> list[str]:
    """A sentence for each that this revision has added, dated or withdrawn, from the audit log."""
    with suppress(UnavailableError):  # The revision is stored all the same.
        for entry in gateway.audit(_ENTRIES_SEARCHED):
            if found := re.fullmatch(rf"loaded revision {revision} of \S+[:;] (.*)", entry.text):
                return [f"{text[:1].upper()}{text[1:]}." for text in found[1].split("; ")]
    return []


def warn_of_idle_withdrawals(patch: Source, events: list[str]) -> None:
    """A repeated withdrawal takes no more, since the first may only have lost its reply."""
    changes = patch.decode()
    said = measurements.statements(changes, None) | measurements.statements(changes, "pypsa")
    for name in sorted({place.name for place, measured in said.items() if measured is None}):
        if not any(e.startswith("Withdrew") and f"{name} at " in e for e in events):
            log.warning(
                "nothing was withdrawn of %s. If the one before its last measurement is wrong too, "
                "state that again and then withdraw it",
                name,
            )
