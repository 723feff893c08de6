"""The `shedding` key of a network's file."""

from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

import numpy as np

from tieline.study import InputError

if TYPE_CHECKING:
    import pypsa

_CARRIER = "load"  # PyPSA's own `add_load_shedding` gives its generators this one.
# A level would be kept by running so dear a generator, which is wrong if that is shed load.
_DOUBTFUL_PER_MWH = 1000


def stated_shedding(
    network: "pypsa.Network", named: Iterable[str] | None, document: dict[str, Any], file: str
) -> dict[str, dict[str, int]]:
    """The key, or nothing if the network does not tell and the file can do without."""
    generators = document["generators"]
    if named is None:
        named = [name for name in generators if network.generators.carrier[name] == _CARRIER]
        has_stores = document["stores"] or document["storage_units"]
        advice = "pass shedding=[...], with the generators that stand for shed load, or []"
        if document.get("standing_vote"):
            raise InputError(file, "shedding", f"is needed for a standing vote: {advice}")
        for name in sorted(generators.keys() - {*named}) if has_stores else ():
            if np.max(generators[name].get("marginal_cost", 0)) >= _DOUBTFUL_PER_MWH:
                raise InputError(file, "shedding", f"is needed, since {name} may be some: {advice}")
        if not (named or has_stores):
            return {}
    names = [named] if isinstance(named, str) else named
    return {"shedding": {f"generators/{name}/p": 1 for name in names}}
