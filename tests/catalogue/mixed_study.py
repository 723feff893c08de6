"""Generated studies in which some areas are PyPSA networks, and their central solve by PyPSA.

Every area is first cut down to what both formats can say exactly: straight cost curves, one
start-up cost, no reserve and no must-run. So one PyPSA network can hold the whole system.
"""

import json
import logging
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pypsa
from tieline.adapter.pypsa import write_area
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.generate import Settings, generate
from tieline.study import AreaFile, Result, Study, load_study, scenario_names
from tieline.study.area_file import ThermalGenerator
from tieline.study.documents import write_json

pypsa.options.api.legacy_string_dtype = False
logging.getLogger("pypsa").setLevel(logging.ERROR)

STANDING_LOSS = 0.001  # of a battery's charge, each hour


@dataclass(frozen=True)
class Central:
    cost: float
    bound: float


class MixedStudy:
    """Writes `folder`, in which the first `count` areas are PyPSA networks with storage."""

    def __init__(self, scratch: Path, settings: Settings, count: int) -> None:
        self.folder, self.source = scratch / "study", scratch / "source"
        self.settings = settings
        for folder in (self.folder, self.source):
            generate(folder, settings)
            for path in folder.glob("areas/*.json"):
                write_json(path, _simplified(json.loads(path.read_bytes())))
        study = load_study(self.source)
        self.own = study.grid.areas[:count]
        self._sizes_mw = {area: float(_file(study, area).demand.mean()) / 10 for area in self.own}
        for area in self.own:
            path = self.folder / "areas" / f"{area}.json"
            self._write(study, area, path)
            for scenario in scenario_names(self.source):
                patch = self.folder / "scenarios" / scenario / "areas" / path.name
                if patch.exists():
                    self._write(load_study(self.source, scenario), area, patch)
                    write_json(
                        patch, _changes(*(json.loads(p.read_bytes()) for p in (path, patch)))
                    )

    def central(
        self,
        scenario: str | None = None,
        from_period: int = 0,
        base: Result | None = None,
        time_limit_s: float = 120,
    ) -> Central:
        """Solve all areas as one network, from the past that `base` has."""
        study = load_study(self.source, scenario)
        network = _empty(study)
        buses = {area: self._add_area(network, study, area, f"{area} ") for area in study.areas}
        for name, tie in study.grid.ties.items():
            ramp_mw = np.nan if tie.ramp_mw is None else tie.ramp_mw
            network.add(
                "Link", name, bus0=buses[tie.from_area][name], bus1=buses[tie.to_area][name],
                p_nom=1, p_min_pu=-tie.reverse_limit_mw, p_max_pu=tie.limit_mw,
                ramp_limit_up=ramp_mw, ramp_limit_down=ramp_mw,
                p_init=np.nan if tie.flow_t0_mw is None else tie.flow_t0_mw,
            )  # fmt: skip
        if base and from_period:
            _enter_past(network, base, from_period)
        options = {"mip_rel_gap": 1e-5, "time_limit": time_limit_s, "threads": 1}
        network.optimize(
            network.snapshots[from_period:],
            solver_options=options,
            log_to_console=False,
            progress=False,
            include_objective_constant=False,
        )
        info = network.model.solver_model.getInfo()
        return Central(info.objective_function_value, info.mip_dual_bound)

    def _write(self, study: Study, area: str, path: Path) -> None:
        network = _empty(study)
        tie_bus = self._add_area(network, study, area, "")
        network.buses["v_nom"] = 380  # all reactances are then in ohms, which changes no flow
        write_area(network, path, tie_bus, share_market_flows=self.settings.reactances)

    def _add_area(
        self, network: pypsa.Network, study: Study, area: str, tag: str
    ) -> dict[str, str]:
        """Add an area, with `tag` before each name. Return the bus of each of its ties."""
        file, hours = _file(study, area), study.grid.period_minutes / 60
        grid = file.network
        shares = grid.load_share if grid else {"bus": 1}
        buses = [tag + bus for bus in shares]
        network.add("Bus", buses)
        network.add(
            "Load", buses, bus=buses, p_set=np.transpose([s * file.demand for s in shares.values()])
        )
        for name, line in grid.lines.items() if grid else ():
            ends = {"bus0": tag + line.from_bus, "bus1": tag + line.to_bus}
            network.add(
                "Line", tag + name, x=line.reactance, s_nom=1, s_max_pu=line.limit_mw, **ends
            )

        def bus_of(name: str) -> str:
            return tag + (grid.generator_bus[name] if grid else "bus")

        for name, unit in file.thermal_generators.items():
            if unit.power_output_maximum:
                network.add("Generator", tag + name, bus=bus_of(name), **_committable(unit, hours))
        for name, farm in file.renewable_generators.items():
            limits = {"p_min_pu": farm.power_output_minimum, "p_max_pu": farm.power_output_maximum}
            network.add("Generator", tag + name, bus=bus_of(name), p_nom=1, **limits)
        if size_mw := self._sizes_mw.get(area):
            ending = np.append(np.full(study.grid.periods - 1, np.nan), 2 * size_mw)
            network.add(
                "StorageUnit", tag + "battery", bus=buses[0], p_nom=size_mw, max_hours=4,
                efficiency_store=0.95, efficiency_dispatch=0.95, standing_loss=STANDING_LOSS,
                state_of_charge_initial=2 * size_mw, state_of_charge_set=ending,
            )  # fmt: skip
        ties = (tie.name for tie in study.grid.ties_of(area))
        return {tie: tag + (grid.tie_bus[tie] if grid else "bus") for tie in ties}


def _simplified(area: dict[str, Any]) -> dict[str, Any]:
    for unit in area["thermal_generators"].values():
        curve = unit["piecewise_production"]
        unit |= {"must_run": 0, "startup": unit["startup"][:1]}
        unit["piecewise_production"] = curve[:1] + curve[1:][-1:]
    return area | {"reserves": 0}


def _committable(unit: ThermalGenerator, hours: float) -> dict[str, Any]:
    """pglib-uc's costs are per period, and its ramps hold above the minimum at a start or stop."""
    low, high = unit.piecewise_production[0], unit.piecewise_production[-1]
    slope = (high.cost - low.cost) / (high.mw - low.mw) if high.mw > low.mw else 0
    minimum_mw, size_mw = unit.power_output_minimum, unit.power_output_maximum
    return {
        "committable": True,
        "p_nom": size_mw,
        "p_min_pu": minimum_mw / size_mw,
        "p_init": unit.power_output_t0,
        "marginal_cost": slope / hours,
        "stand_by_cost": (low.cost - slope * low.mw) / hours,
        "start_up_cost": unit.startup[0].cost,
        "min_up_time": unit.time_up_minimum,
        "min_down_time": unit.time_down_minimum,
        "up_time_before": unit.time_up_t0,
        "down_time_before": unit.time_down_t0,
        "ramp_limit_up": unit.ramp_up_limit / size_mw,
        "ramp_limit_down": unit.ramp_down_limit / size_mw,
        "ramp_limit_start_up": min(unit.ramp_startup_limit, minimum_mw + unit.ramp_up_limit)
        / size_mw,
        "ramp_limit_shut_down": min(unit.ramp_shutdown_limit, minimum_mw + unit.ramp_down_limit)
        / size_mw,
    }


def _enter_past(network: pypsa.Network, base: Result, from_period: int) -> None:
    """Pass a published version off as PyPSA's own last result, as in its rolling horizon."""
    tables: dict[str, dict[str, Any]] = {"p": {}, "status": {}, "state_of_charge": {}}
    for area, plan_json in base.plan_json.items():
        plan = Plan.from_json(area, len(network.snapshots), plan_json)
        for name, unit in plan.thermal.items():
            tables["p"][f"{area} {name}"] = unit.output_mw
            tables["status"][f"{area} {name}"] = unit.on.astype(float)
        for item, series in plan.series.items():
            _, name, attribute = item.split("/")
            tables.get(attribute, {})[f"{area} {name}"] = series
    for attribute in ("p", "status"):
        table = pd.DataFrame(tables[attribute], index=network.snapshots)
        network.generators_t[attribute] = table.reindex(
            columns=network.generators.index.rename("name")
        )
    network.links_t["p0"] = pd.DataFrame(base.flows_mw, index=network.snapshots).rename_axis(
        columns="name"
    )
    for name, levels in tables["state_of_charge"].items():
        kept = (1 - STANDING_LOSS) ** network.snapshot_weightings.stores.iloc[0]
        network.storage_units.loc[name, "state_of_charge_initial"] = kept * levels[from_period - 1]


def _changes(old: Any, new: Any) -> Any:
    """The JSON Merge Patch that turns one document into the other."""
    if not (isinstance(old, dict) and isinstance(new, dict)):
        return new
    changed = (key for key in old | new if old.get(key) != new.get(key))
    return {key: _changes(old.get(key), new.get(key)) for key in changed}


def _empty(study: Study) -> pypsa.Network:
    network = pypsa.Network()
    hours = study.grid.period_minutes / 60
    network.set_snapshots(range(study.grid.periods), default_snapshot_weightings=hours)
    return network


def _file(study: Study, area: str) -> AreaFile:
    return AreaInputs.from_study(study, area).file
