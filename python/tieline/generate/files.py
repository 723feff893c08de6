"""From a draft to the files of a study, its scenarios and their witnesses."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from tieline.area.model.plan import SHED, Plan
from tieline.common.arrays import Floats
from tieline.generate.draft import BASE, COLD_SNAP, WIND_FORECAST, Draft, peaks_mw
from tieline.generate.flow_based import draw_domain
from tieline.generate.folder import write_study
from tieline.generate.hydro import draw_hydro
from tieline.generate.loop_flows import (
    admit,
    draw_reactances,
    highest_after_losses,
    spliced,
    with_physical_flows,
)
from tieline.generate.network import Layout, draw_layout, draw_network, emergency_limit_mw, secure
from tieline.generate.stores import draw_stores
from tieline.generate.ties import TieDraft, draw_losses
from tieline.generate.updates import ONE_MORE_MW, draw_updates
from tieline.study import InputError, Result
from tieline.study.area_file import ThermalGenerator
from tieline.study.patch_start import is_dated_by_its_file
from tieline.study.times import time_text

TIE_OUTAGE, UNIT_LOSS, ROTA = "tie-outage", "unit-loss", "rota"
EVERY_SCENARIO = (
    COLD_SNAP,
    WIND_FORECAST,
    TIE_OUTAGE,
    UNIT_LOSS,
    ROTA,
    ONE_MORE_MW,
    "update-*-from-*",
)

Document = dict[str, Any]
Witnesses = dict[str, dict[str, Plan]]  # by scenario ("" for none) and area


@dataclass(frozen=True)
class GeneratedStudy:
    """A study's documents, and results that prove it and its usual scenarios feasible."""

    grid: Document
    areas: dict[str, Document]
    scenarios: dict[str, dict[str, Document]]  # each one's patches, by the file that they patch
    witnesses: Witnesses

    def write(self, out: Path) -> None:
        """Write the study, over one generated earlier if nobody has edited that."""
        documents = {f"areas/{name}.json": area for name, area in self.areas.items()}
        for scenario, patches in self.scenarios.items():
            documents |= {f"scenarios/{scenario}/{file}": patch for file, patch in patches.items()}
        try:
            stale = (path for name in EVERY_SCENARIO for path in out.glob(f"scenarios/{name}"))
            write_study(out, documents | {"grid.json": self.grid}, stale)
        except OSError as error:
            raise InputError(str(out), "", f"cannot be written: {error.strerror}") from None

    def witness(self, scenario: str = BASE) -> Result:
        """A valid result, though not a cheap one."""
        plans = self.witnesses[scenario]
        flows = {tie: mw for plan in plans.values() for tie, mw in plan.flows_mw.items()}
        return Result(None, flows, {area: plan.to_json() for area, plan in plans.items()})


def finish(draft: Draft) -> GeneratedStudy:
    """Set each area's demand to what the witness serves, add networks, and write scenarios."""
    _equip(draft)
    weathers = [
        scenario
        for scenario in (COLD_SNAP, WIND_FORECAST)
        if all(scenario in area.operations for area in draft.areas.values())
    ]
    witnesses = drawn = {
        scenario: {area: _plan(draft, area, scenario) for area in draft.areas}
        for scenario in (BASE, *weathers)
    }
    streams = {area: draft.settings.random(f"network {area}") for area in draft.areas}
    layouts = {
        name: draw_layout(streams[name], draft.areas[name].buses or 1, plan, _own_ties(draft, name))
        for name, plan in witnesses[BASE].items()
    }
    tripped = _tripped_tie(draft)
    if draft.settings.reactances:
        witnesses = _obey_loop_law(draft, layouts, witnesses, tripped)
    areas = {area: _area_document(draft, area) for area in draft.areas}
    for name, area in draft.areas.items():
        if area.buses:
            plans = [each[name] for each in witnesses.values()]
            network = draw_network(streams[name], layouts[name], area.tight_line_share, plans)
            if draft.settings.contingencies:
                secure(network, _admit_losses(draft, layouts, drawn, tripped, name))
            areas[name]["network"] = network
    scenarios = {
        scenario: {f"areas/{area}.json": _weather(draft, area, scenario) for area in draft.areas}
        for scenario in weathers
    }
    events = {TIE_OUTAGE: _tie_outage(draft, tripped), UNIT_LOSS: _unit_loss(draft)}
    for scenario, patches in events.items():
        if patches:
            scenarios[scenario] = patches
            witnesses.setdefault(scenario, witnesses[BASE])
    scenarios |= draft.scenarios | draw_updates(draft.settings, areas, draft.tight_periods)
    if any(np.any(area.unserved_mw) and not area.shortage_prices for area in draft.areas.values()):
        witnesses = {}
    grid = {
        "periods": draft.settings.periods,
        "period_minutes": _plain(draft.settings.period_minutes),
        "areas": list(draft.areas),
        "ties": {name: _tie_document(tie) for name, tie in draft.ties.items()},
    }
    if draft.settings.flow_based:
        grid["limits"] = draw_domain(draft.settings, list(draft.areas), draft.ties)
    if draft.settings.start:
        every = (patch for each in scenarios.values() for patch in each.values())
        for document in (grid, *areas.values(), *filter(is_dated_by_its_file, every)):
            document["start"] = time_text(draft.settings.start)
    return GeneratedStudy(grid, areas, scenarios, witnesses)


def _equip(draft: Draft) -> None:
    """Add the stores and the ties' losses that the settings ask for."""
    if draft.settings.losses:
        draw_losses(draft.settings, draft.ties)
    for name, peak_mw in peaks_mw(draft.areas).items():
        area = draft.areas[name]
        if area.is_hydro:
            demand_mw = max(_weather(draft, name, BASE)["demand"])
            area.stores = draw_hydro(draft.settings, name, demand_mw, area.units)
        elif draft.settings.storage:
            area.stores = draw_stores(draft.settings, name, peak_mw, draft.store_use)


def _obey_loop_law(
    draft: Draft, layouts: dict[str, Layout], witnesses: Witnesses, tripped: str | None
) -> Witnesses:
    """Give the AC ties reactances, and limits that admit the flows of the witnesses returned."""
    draw_reactances(draft.settings, draft.ties)
    ties = {name: tie for name, tie in draft.ties.items() if tie.reactance}
    physical = {key: with_physical_flows(plans, layouts, ties) for key, plans in witnesses.items()}
    if tripped in ties:
        others = {name: tie for name, tie in ties.items() if name != tripped}
        after = with_physical_flows(witnesses[BASE], layouts, others)
        physical[TIE_OUTAGE] = {
            area: spliced(plan, after[area], draft.settings.event_period)
            for area, plan in physical[BASE].items()
        }
    for name, tie in ties.items():
        admit(tie, np.array([plans[tie.from_area].flows_mw[name] for plans in physical.values()]))
    return physical


def _admit_losses(
    draft: Draft, layouts: dict[str, Layout], drawn: Witnesses, tripped: str | None, area: str
) -> Floats:
    """Give an area's ties with a reactance emergency limits that admit the witnesses. Return the
    most that each of its lines carries after a loss."""
    ties = {name: tie for name, tie in draft.ties.items() if tie.reactance}
    layouts = layouts if ties else {area: layouts[area]}
    cases = [(plans, ties) for plans in drawn.values()]
    if tripped in ties:
        others = {name: tie for name, tie in ties.items() if name != tripped}
        cases.append((drawn[BASE], others))
    found = [highest_after_losses(plans, layouts, closed, area) for plans, closed in cases]
    for name, mw in (pair for on_ties, _ in found for pair in on_ties.items()):
        tie = ties[name]
        needed_mw = emergency_limit_mw(np.max([tie.limit_mw, tie.reverse_limit_mw]), mw)
        tie.emergency_limit_mw = max(tie.emergency_limit_mw or 0, needed_mw)
    return np.asarray(np.max([on_lines for _, on_lines in found], axis=0))


def _own_ties(draft: Draft, area: str) -> dict[str, TieDraft]:
    return {name: tie for name, tie in draft.ties.items() if area in (tie.from_area, tie.to_area)}


def _plan(draft: Draft, area: str, scenario: str) -> Plan:
    operation = draft.areas[area].operations[scenario]
    flows = {name: tie.flow_mw for name, tie in _own_ties(draft, area).items()}
    shed_mw = np.zeros(draft.settings.periods) + draft.areas[area].unserved_mw
    shortage_mw = {SHED: shed_mw} if draft.areas[area].shortage_prices else {}
    storage = {name: store.plan for name, store in draft.areas[area].stores.items()}
    thermal, renewable_mw = operation.thermal, operation.renewable_mw
    return Plan(area, flows, thermal, renewable_mw, shortage_mw=shortage_mw, storage=storage)


def _weather(draft: Draft, area: str, scenario: str) -> Document:
    """The part of an area's file that the weather changes."""
    operation = draft.areas[area].operations[scenario]
    ties = _own_ties(draft, area).values()
    served_mw = operation.supply_mw + sum(tie.import_mw(area, tie.flow_mw) for tie in ties)
    served_mw += sum(store.plan.output_mw for store in draft.areas[area].stores.values())
    return {
        "demand": (served_mw + draft.areas[area].unserved_mw).round(3).tolist(),
        "renewable_generators": {
            name: {
                "name": name,
                "power_output_minimum": farm.minimum_mw.tolist(),
                "power_output_maximum": farm.maximum_mw.tolist(),
            }
            for name, farm in operation.weather.farms.items()
        },
    }


def _area_document(draft: Draft, name: str) -> Document:
    area = draft.areas[name]
    held_mw = np.min([operation.reserve_mw for operation in area.operations.values()], axis=0)
    reserves = np.minimum(area.operations[BASE].weather.reserve_mw, np.floor(held_mw * 95) / 100)
    document = {
        "time_periods": draft.settings.periods,
        "reserves": np.maximum(reserves, 0).tolist(),
        **_weather(draft, name, BASE),
        "thermal_generators": {key: unit_document(key, unit) for key, unit in area.units.items()},
        **area.shortage_prices,
    }
    if area.stores:
        document["storage"] = {key: store.document for key, store in area.stores.items()}
    if draft.settings.reactances:
        document["share_market_flows"] = True
    if draft.settings.reactances and draft.settings.contingencies:
        document["share_equivalent"] = True
    if draft.settings.share_offers:
        document["share_offers"] = True
    if draft.settings.standing_votes:
        document["standing_vote"] = True
    return document


def unit_document(name: str, unit: ThermalGenerator) -> Document:
    flags = {"must_run": int(unit.must_run), "unit_on_t0": int(unit.unit_on_t0)}
    return {"name": name} | unit.model_dump() | flags


def _tie_document(tie: TieDraft) -> Document:
    document = {"from": tie.from_area, "to": tie.to_area, "kind": tie.kind}
    fields = "limit_mw", "reverse_limit_mw", "ramp_mw", "flow_t0_mw", "reactance", "loss_factor"
    for field in (*fields, "emergency_limit_mw"):
        if (value := getattr(tie, field)) is not None:
            document[field] = _plain(value)
    return document


def _tripped_tie(draft: Draft) -> str | None:
    """The largest tie that the witness can spare."""
    spare = {name: tie for name, tie in draft.ties.items() if not tie.flow_mw.any()}
    return max(spare, key=lambda name: float(np.max(spare[name].limit_mw)), default=None)


def _tie_outage(draft: Draft, name: str | None) -> dict[str, Document]:
    """The tie trips at the event period."""
    if name is None:
        return {}
    working = np.arange(draft.settings.periods) < draft.settings.event_period
    patch = {
        "limit_mw": _plain(np.where(working, draft.ties[name].limit_mw, 0)),
        "reverse_limit_mw": _plain(np.where(working, draft.ties[name].reverse_limit_mw, 0)),
        "ramp_mw": None,  # a trip obeys no ramp
    }
    return {"grid.json": {"ties": {name: patch}}}


def _unit_loss(draft: Draft) -> dict[str, Document]:
    """The largest unit that was due back from overhaul does not return."""
    overhauls = [
        (area.units[unit].power_output_maximum, name, unit)
        for name, area in draft.areas.items()
        if (unit := area.overhauled_unit)
    ]
    if not overhauls:
        return {}
    _, area, unit = max(overhauls)
    lost = {"power_output_minimum": 0, "power_output_maximum": 0}
    return {f"areas/{area}.json": {"thermal_generators": {unit: lost}}}


def _plain(value: float | Floats) -> Any:
    """A number or a series for JSON, without decimals if it is whole."""
    array = np.asarray(value)
    return (array.astype(int) if (array % 1 == 0).all() else array).tolist()
