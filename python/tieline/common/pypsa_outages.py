"""Which of a PyPSA network's components can have an outage."""

from collections.abc import Mapping
from typing import Any

LISTS_WITH_OUTAGES = ("generators", "storage_units", "stores", "links")
CANNOT_HONOUR = (
    "is a line or a transformer, which takes no outage in a PyPSA network: end it with "
    "`tieline outage --over`, and leave the branch out of the network while it is out"
)


def without_outages(file: Mapping[str, Any]) -> set[str]:
    """The names that only a line or a transformer has, if the file is a PyPSA network."""
    if file.get("solver") != "pypsa":
        return set()
    branches = {name for kind in ("lines", "transformers") for name in file.get(kind) or ()}
    return branches.difference(*(file.get(kind) or () for kind in LISTS_WITH_OUTAGES))
