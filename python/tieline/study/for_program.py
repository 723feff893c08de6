"""What a pglib-uc file may have if a worker's program plans it."""

from collections.abc import Iterator

import numpy as np

from tieline.study.area_file import AreaFile
from tieline.study.errors import InputError
from tieline.study.network import Network
from tieline.study.series import all_series


def check_for_program(source: str, file: AreaFile) -> None:
    """A program would ignore what pglib-uc has no words for, and prove false bounds."""
    beyond = [
        *(f"storage.{name}" for name in file.storage),
        *(field for field, _ in all_series(file.thermal_generators, "thermal_generators")),
        *(f"network.{field}" for field in _beyond_plain(file.network)),
    ]
    for field in beyond:
        raise InputError(source, field, "needs the built-in solver, but the worker names a program")


def _beyond_plain(network: Network | None) -> Iterator[str]:
    """The fields that make a network more than lines with hard limits."""
    if network is None:
        return
    yield from (f"load_share.{bus}" for bus, share in network.load_share.items() if np.ptp(share))
    for name, line in network.lines.items():
        yield from [f"lines.{name}.shift_degrees"] * (line.shift_degrees is not None)
    yield from (field for field in ("contingencies", "overload_price") if getattr(network, field))
