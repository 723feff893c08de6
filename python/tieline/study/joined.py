"""The one network that ties with a reactance make of several areas' own. Only a study has it."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from tieline.common.arrays import Bools, Floats, Ints
from tieline.common.border import NEAR_SHARE
from tieline.common.power_flow import PowerFlow, SwitchedPowerFlow, topologies
from tieline.study.area_file import AreaFile
from tieline.study.errors import InputError
from tieline.study.grid_file import GridFile
from tieline.study.meshed import conducts, shift_mw
from tieline.study.network import Network
from tieline.study.own_file import OwnFile
from tieline.v1.border_pb2 import OutsideEquivalent, Tie


def joined_areas(grid: GridFile) -> list[list[str]]:
    """The groups of areas that ties with a reactance join, whether those are open or closed."""
    group: dict[str, set[str]] = {}
    for tie in (tie for tie in grid.ties.values() if tie.reactance is not None):
        joined = {name for end in (tie.from_area, tie.to_area) for name in group.get(end, [end])}
        group |= dict.fromkeys(joined, joined)
    return [list(names) for names in sorted({tuple(sorted(names)) for names in group.values()})]


def check_joined(grid: GridFile, files: Mapping[str, AreaFile | OwnFile]) -> None:
    """Raise InputError unless the files, which may be only some of the grid's, fit each other."""
    networks = {n: f.network for n, f in files.items() if isinstance(f, AreaFile) and f.network}
    ties = {n: [t.name for t in grid.ties_of(n) if t.HasField("reactance")] for n in networks}
    for name, network in networks.items():
        for place, listed in network.listed_ties():
            if listed not in ties[name]:
                reason = f"{listed!r} is not one of lines, nor a tie of the area with a reactance"
                raise InputError(f"areas/{name}.json", f"network.contingencies[{place}]", reason)
    for group in joined_areas(grid):
        own = {name: networks[name] for name in group if name in networks}
        bases = {f"areas/{name}.json": each.base_mva for name, each in own.items() if each.lines}
        _check_bases({"grid.json": grid.base_mva} | bases)
        secured = [name for name, each in own.items() if each.contingencies and len(ties[name]) > 1]
        _check_consents(secured, {name: files[name] for name in group if name in files})


def _check_bases(bases: Mapping[str, float | None]) -> None:
    stated = {base: file for file, base in bases.items() if base is not None}
    for file in (file for file, base in bases.items() if base is None and len(stated) > 1):
        others = " and ".join(f"{base:g} in {other}" for base, other in stated.items())
        field = "base_mva" if file == "grid.json" else "network.base_mva"
        raise InputError(file, field, f"is needed, because its joined network has {others}")


def shares_equivalent(file: AreaFile | OwnFile) -> bool:
    if isinstance(file, AreaFile):
        return file.share_equivalent
    return file.document.get("share_equivalent") is True


def _check_consents(secured: Sequence[str], files: Mapping[str, AreaFile | OwnFile]) -> None:
    asked = (name for name in files if {*secured} - {name})
    if silent := [name for name in asked if not shares_equivalent(files[name])]:
        reason = (
            f"must be true in the files of {', '.join(silent)}, because the contingencies of "
            f"{', '.join(secured)} are judged on the network that ties with a reactance join"
        )
        raise InputError(f"areas/{silent[0]}.json", "share_equivalent", reason)


class Branch(NamedTuple):
    """A line, or a tie with a reactance."""

    name: str
    areas: tuple[str, ...]  # a line's one, or a tie's two
    ends: tuple[int, int]
    reactance: float
    in_service: Bools


class JoinedNetwork:
    """Its ties come before its lines. An area without a network is one bus."""

    def __init__(self, networks: Mapping[str, Network | None], ties: Sequence[Tie]) -> None:
        """All reactances must be on one base."""
        self._networks, self._ties = networks, [tie for tie in ties if tie.HasField("reactance")]
        buses = (
            (a, bus) for a, own in networks.items() for bus in (own.load_share if own else [""])
        )
        self.bus = {name: number for number, name in enumerate(buses)}
        self.branches = [
            Branch(
                tie.name,
                (tie.from_area, tie.to_area),
                self.ends_of(tie),
                tie.reactance,
                conducts(tie),
            )
            for tie in self._ties
        ]
        for area, network in networks.items():
            self.branches += self._lines(area, network) if network else ()

    def ends_of(self, tie: Tie) -> tuple[int, int]:
        def bus(area: str) -> int:
            network = self._networks[area]
            return self.bus[area, network.tie_bus[tie.name] if network else ""]

        return bus(tie.from_area), bus(tie.to_area)

    def power_flow(self) -> SwitchedPowerFlow:
        _, _, ends, reactances, in_service = map(list, zip(*self.branches, strict=True))
        of_lines = (network.shifts_mw() for network in self._networks.values() if network)
        tables = np.array(in_service), np.vstack([*map(shift_mw, self._ties), *of_lines])
        return SwitchedPowerFlow(len(self.bus), ends, reactances, *tables)

    def outside(self, area: str, ties: Sequence[str], from_period: int) -> OutsideEquivalent:
        """What the coordinator would send an area that has market flows on these ties."""
        cut = {tie: len(self.bus) + place for place, tie in enumerate(ties)}
        rest = [branch for branch in self.branches if area not in branch.areas]
        for tie in self.branches:
            if area in tie.areas and len(tie.areas) == 2 and tie.name in cut:
                ends = cut[tie.name], tie.ends[1 - tie.areas.index(area)]
                rest.append(tie._replace(ends=ends, reactance=(1 - NEAR_SHARE) * tie.reactance))
        all_ends, reactances = (
            np.array([b.ends for b in rest]),
            np.array([b.reactance for b in rest]),
        )
        in_service = np.array([branch.in_service[from_period:] for branch in rest])
        outside, cases = OutsideEquivalent(), np.zeros(in_service.shape[1], np.int64)
        for case, (closed, periods) in enumerate(topologies(in_service)):
            flow = PowerFlow(len(self.bus) + len(ties), all_ends[closed], reactances[closed])
            outside.susceptances.extend(_susceptances(flow, np.array([*cut.values()])))
            cases[periods] = case
        outside.cases.extend(cases.tolist())
        return outside

    def _lines(self, area: str, network: Network) -> Iterator[Branch]:
        for (name, line), closed in zip(network.lines.items(), network.in_service(), strict=True):
            ends = self.bus[area, line.from_bus], self.bus[area, line.to_bus]
            yield Branch(name, (area,), ends, line.reactance, closed)


def _susceptances(power_flow: PowerFlow, buses: Ints) -> Floats:
    """Kron reduction: the lines between these buses that stand for the whole network, by pair."""
    is_joined = power_flow.island[buses, None] == power_flow.island[buses]
    means = is_joined / is_joined.sum(axis=0)
    injections = np.zeros((len(power_flow.island), len(buses)))
    injections[buses] = centring = np.eye(len(buses)) - means
    reactances = centring @ power_flow.angles(injections)[buses]
    # The size stands in for the zero eigenvalue of each island's common angle.
    size = np.abs(reactances).max() or 1
    admittances = np.linalg.inv(reactances + size * means) - means / size
    return np.asarray(-admittances * is_joined)[np.triu_indices(len(buses), 1)]
