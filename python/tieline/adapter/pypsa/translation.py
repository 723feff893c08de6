"""A PyPSA network as a problem for the built-in solver, and its answer as PyPSA's series."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from tieline.adapter import Area
from tieline.adapter.pypsa.allowances import Allowances
from tieline.adapter.pypsa.as_component import ComponentDraft
from tieline.adapter.pypsa.as_unit import as_unit
from tieline.adapter.pypsa.file import PLANNED_SERIES, Generator, NetworkFile
from tieline.adapter.pypsa.history import History
from tieline.adapter.pypsa.spill import without_needless_spill
from tieline.area.model.translation import UntranslatableError
from tieline.common.arrays import Floats
from tieline.common.power_flow import PowerFlow, SwitchedPowerFlow
from tieline.solvers.network import in_service, shifts_mw
from tieline.solvers.problem import AreaProblem, Component, Line, Renewable, TieEnd
from tieline.solvers.relaxation import Solution


class PypsaTranslation:
    """It is exact, or raises UntranslatableError. The *grid* is all that lines join to the ties."""

    def __init__(
        self, area: Area, file: NetworkFile, history: History, allowances: Allowances
    ) -> None:
        self._area, self._file, self._history = area, file, history
        self.buses = bus = _grid_buses(area, file)
        self._loads_mw = {name: np.zeros(area.periods) for name in file.buses}
        for load in file.loads.values():
            self._loads_mw[load.bus] += load.p_set
        self._lines = {
            series: Line(
                bus[line.bus0],
                bus[line.bus1],
                reactance,
                line.s_nom * line.s_max_pu,
                shift_mw=line.shift_radians() / reactance,
            )
            for series, (line, reactance) in file.branches().items()
        }
        self.lines = list(self._lines)
        self._units = tuple(
            as_unit(
                name,
                generator,
                bus[generator.bus],
                history,
                allowances.courses[name],
                file.snapshot_hours,
            )
            for name, generator in file.generators.items()
            if generator.committable
        )
        counted = {
            s for budget in file.global_constraints.values() for s, *_ in file.counted(budget)
        }
        self._farms = {
            name: Renewable(name, bus[g.bus], g.p_nom * g.p_min_pu, g.p_nom * g.p_max_pu)
            for name, g in file.generators.items()
            if _is_free(g) and g.bus in bus and f"generators/{name}/p" not in counted
        }
        self._rest = self._component(allowances)

    def problem(self, ties: Sequence[TieEnd]) -> AreaProblem:
        loads_mw = np.array([self._loads_mw[bus] for bus in self.buses])
        demand_mw = loads_mw.clip(min=0).sum(axis=0)
        shares = loads_mw.clip(min=0) / np.where(demand_mw, demand_mw, 1)
        shares[0] += demand_mw == 0
        # Shares cannot describe loads that cancel, so a negative load is a supply.
        supplies_mw = enumerate(-loads_mw.clip(max=0))
        supplies = (Renewable("load", bus, mw, mw) for bus, mw in supplies_mw if mw.any())
        return AreaProblem(
            periods=self._area.periods,
            demand_mw=demand_mw,
            reserve_mw=0 * demand_mw,
            load_share=shares if np.ptp(shares, axis=1).max() > 1e-12 else shares[:, 0].copy(),
            lines=tuple(self._lines.values()),
            units=self._units,
            renewables=(*self._farms.values(), *supplies),
            ties=tuple(replace(tie, bus=self._tie_bus(tie.name)) for tie in ties),
            components=(self._rest,) if self._rest.quantities or self._rest.rules else (),
        )

    def series(self, ties: Sequence[TieEnd], solution: Solution) -> dict[str, Floats]:
        series: dict[str, Floats] = {}
        injections_mw = -np.array([self._loads_mw[bus] for bus in self.buses])
        for unit, on, mw in zip(self._units, solution.on.round(), solution.output_mw, strict=True):
            series |= {f"generators/{unit.name}/status": on, f"generators/{unit.name}/p": on * mw}
            injections_mw[unit.bus] += mw
        for farm, mw in zip(self._farms.values(), solution.renewable_mw, strict=False):
            series[f"generators/{farm.name}/p"] = mw
            injections_mw[farm.bus] += mw
        planned = {
            f"{kind}/{name}/{attribute}"
            for kind, name, _ in self._file.components()
            for attribute in PLANNED_SERIES.get(kind, ())
        }
        for (name, each), row in zip(
            self._rest.quantities.items(), solution.quantities, strict=True
        ):
            injections_mw[each.bus] += each.supply_mw * row
            if name in planned:
                series[name] = row
        for tie, mw in zip(ties, solution.exports_mw, strict=False):
            injections_mw[tie.bus] -= mw + tie.loss_share * np.abs(mw)
        if lines := list(self._lines.values()):
            ends = [(line.from_bus, line.to_bus) for line in lines]
            tables = in_service(lines, self._area.periods), shifts_mw(lines, self._area.periods)
            reactances = [line.reactance for line in lines]
            power_flow = SwitchedPowerFlow(len(self.buses), ends, reactances, *tables)
            series |= zip(self._lines, power_flow.flows_mw(injections_mw), strict=True)
        series |= without_needless_spill(self._file, series)
        return series | self._history.counters(series)

    def _tie_bus(self, tie: str) -> int:
        return self.buses.get(self._file.tie_bus[tie], 0)  # A closed tie may be anywhere.

    def _component(self, allowances: Allowances) -> Component:
        file = self._file
        draft = ComponentDraft(file, self._history, allowances, self.buses, self._area.periods)
        for name, generator in file.generators.items():
            if not generator.committable and name not in self._farms:
                draft.add_generator(f"generators/{name}/p", generator)
        for name, link in file.links.items():
            draft.add_link(f"links/{name}/p", link)
        for name, unit in file.storage_units.items():
            draft.add_storage_unit(f"storage_units/{name}", unit)
        for name, store in file.stores.items():
            draft.add_store(f"stores/{name}", store)
        for name, constraint in file.global_constraints.items():
            draft.add_budget(name, constraint)
        return draft.finished(self._loads_mw)


def _is_free(generator: Generator) -> bool:
    """Whether it costs nothing, and may give anything in its range."""
    if generator.committable or generator.marginal_cost.any():
        return False
    has_range = (generator.p_min_pu <= generator.p_max_pu).all()
    return bool(has_range and np.isnan([generator.p_set, *generator.ramps_pu()]).all())


def _grid_buses(area: Area, file: NetworkFile) -> dict[str, int]:
    """Number the buses of the one island that has the ties, the lines and the committable units."""
    number, branches = {bus: n for n, bus in enumerate(file.buses)}, file.branches()
    ends = [(number[line.bus0], number[line.bus1]) for line, _ in branches.values()]
    island = PowerFlow(len(number), ends, np.ones(len(ends))).island if ends else range(len(number))
    needs = {f"tie_bus.{t}": file.tie_bus[t] for t in area.ties if t not in area.closed_ties}
    needs |= {f"generators.{name}": g.bus for name, g in file.generators.items() if g.committable}
    for series, (line, _) in branches.items():
        needs[item := series.removesuffix("/s").replace("/", ".", 1)] = line.bus0
        if line.bus0 == line.bus1:
            raise UntranslatableError(f"{item} joins a bus to itself")
    first = next(iter([*needs.values(), *number]))
    for item, bus in needs.items():
        if island[number[bus]] != island[number[first]]:
            raise UntranslatableError(f"{item} is at a bus that no lines join to {first!r}")
    joined = (bus for bus in number if island[number[bus]] == island[number[first]])
    return {bus: index for index, bus in enumerate(joined)}
