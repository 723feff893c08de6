"""What others must know of a PyPSA area's plans, without importing the adapter."""

from collections.abc import Collection, Mapping
from hashlib import sha256
from typing import Any, Protocol, runtime_checkable

from tieline.common.arrays import Floats

# Counts the periods that were planned as a network. Plans of earlier builds have no counters.
PLANNED = "history/periods/planned"
# Begins the names of those that count for how long a unit has been on, or off if they are negative.
PERIODS_ON = "history/periods_on/"
# In a run's working copy of the file: where units and stores really stand, if not as planned.
REAL_STATE = "x-real_state"
# And for how many periods its units have kept their stated state, if no plan leads to the run.
LAPSE = "x-lapse"


def counter_name(kind: str, item: str) -> str:
    """Its name omits the component's, so that whoever picks series by name gets PyPSA's alone."""
    return f"history/{kind}/{sha256(item.encode()).hexdigest()[:16]}"


def budget_key(name: str, constraint: Mapping[str, Any]) -> str:
    """Under which its past is kept, since a later file may use its name to limit something else."""
    kind = constraint.get("type", "primary_energy")
    return f"{name}/{kind}/{constraint.get('carrier_attribute', 'co2_emissions')}"


def power_series(store: str) -> dict[str, int]:
    """The series whose sum, with these signs, is what a storage unit or a store gives."""
    if store.startswith("stores/"):
        return {f"{store}/p": 1}
    return {f"{store}/p_dispatch": 1, f"{store}/p_store": -1}


def units_with_a_state(file: Mapping[str, Any], others: Collection[str]) -> list[str]:
    """The generators and links whose past bears on a run, and any of the `others`."""
    of_stores = {store["bus"] for store in file.get("stores", {}).values()}
    return [
        name
        for name, item in {**file.get("links", {}), **file.get("generators", {})}.items()
        if name in others
        or item.get("committable")
        or any("ramp_limit" in key for key in item)
        or of_stores & {item.get("bus0"), item.get("bus1")}
    ]


@runtime_checkable
class Recounts(Protocol):
    """An engine that corrects the counters which an earlier release has stored."""

    def is_miscounted(self, plan: Mapping[str, Floats]) -> bool:
        """Whether these open periods were planned by the wrong ones."""
        ...


@runtime_checkable
class KeepsWater(Protocol):
    """An engine whose own plans spill only what their stores cannot hold."""

    def spills_needlessly(self, plan: Mapping[str, Floats]) -> bool:
        """In these open periods."""
        ...
