"""Feasible studies with some room to spare, each with one awkward feature."""

from dataclasses import replace
from itertools import cycle

import numpy as np
from tieline.common.arrays import Floats
from tieline.generate import Fleet, Networks, Settings
from tieline.generate.draft import BASE, AreaDraft, Draft, draft_study
from tieline.generate.fleet import rescaled

from tests.catalogue.handmade import add_tie, area, isolate, supply_mw


def plain(settings: Settings) -> Draft:
    return draft_study(settings)


def lumpy(settings: Settings) -> Draft:
    """Real units, of which one is often over a fifth of a small area's peak."""
    return draft_study(replace(settings, fleet=Fleet.FERC))


def congested(settings: Settings) -> Draft:
    """A network in every area, with a third of its lines tight."""
    draft = draft_study(replace(settings, networks=Networks.ALL, buses=settings.buses or 8))
    for drafted in draft.areas.values():
        drafted.tight_line_share = 1 / 3
    return draft


def large_networks(settings: Settings) -> Draft:
    return draft_study(replace(settings, networks=Networks.ALL, buses=120))


def hvdc_ramps(settings: Settings) -> Draft:
    """Every tie needs eight periods to reach its limit, and starts far from zero."""
    draft = draft_study(settings)
    elapsed = np.arange(settings.periods, dtype=float) + 1
    for tie, sign in zip(draft.ties.values(), cycle((1, -1))):
        limit = float(np.min([tie.limit_mw, tie.reverse_limit_mw]))
        tie.kind, tie.ramp_mw, tie.flow_t0_mw = "hvdc", limit / 8, sign * limit / 2
        tie.flow_mw = sign * limit * np.maximum(1 / 2 - elapsed / 8, 0)
    return draft


def parallel_ties(settings: Settings) -> Draft:
    """Each tie is split in three: two alike, and one that is smaller and points the other way."""
    draft = draft_study(settings)
    whole, draft.ties = draft.ties, {}
    for name, tie in whole.items():
        limit = round(0.4 * float(np.max(tie.limit_mw)), 1)
        part = replace(tie, limit_mw=limit, reverse_limit_mw=limit, flow_t0_mw=None)
        back = replace(part, from_area=tie.to_area, to_area=tie.from_area, limit_mw=limit / 2)
        draft.ties |= {f"{name}a": part, f"{name}b": replace(part), f"{name}c": back}
    return draft


def one_way_and_zero(settings: Settings) -> Draft:
    """In turn, ties are forward only, closed, reverse only, and closed every few periods."""
    draft = draft_study(settings)
    at_times = (np.arange(settings.periods) % 8 < 5).astype(float)
    patterns: list[tuple[Floats | float, Floats | float]]
    patterns = [(1, 0), (0, 0), (0, 1), (at_times, at_times)]
    for tie, (forward, reverse) in zip(draft.ties.values(), cycle(patterns)):
        tie.limit_mw, tie.reverse_limit_mw = tie.limit_mw * forward, tie.reverse_limit_mw * reverse
    return draft


def forced_flow(settings: Settings) -> Draft:
    """A negative limit forces a flow on every second tie, whichever way prices point."""
    draft = draft_study(settings)
    for tie in list(draft.ties.values())[::2]:
        forced = round(0.3 * float(np.max(tie.limit_mw)), 1)
        tie.reverse_limit_mw, tie.flow_t0_mw = -forced, forced
        tie.flow_mw = np.full(settings.periods, forced)
    return draft


def no_generators(settings: Settings) -> Draft:
    """One area buys all that it uses, over ties that are half full if it spreads the load."""
    draft = draft_study(settings)
    name = list(draft.areas)[-1]
    shape = supply_mw(draft, name) / supply_mw(draft, name).max()
    draft.areas[name] = replace(area(settings.periods), buses=draft.areas[name].buses)
    for tie in draft.ties.values():
        if name in (tie.from_area, tie.to_area):
            limit = np.min([tie.limit_mw, tie.reverse_limit_mw])
            tie.flow_mw = (shape * limit / (2 if tie.to_area == name else -2)).round(2)
            tie.flow_t0_mw = float(tie.flow_mw[0])
            if tie.ramp_mw is not None:
                tie.ramp_mw = np.maximum(
                    tie.ramp_mw, np.abs(np.diff(tie.flow_mw, prepend=tie.flow_t0_mw))
                )
    return draft


def no_ties(settings: Settings) -> Draft:
    draft = draft_study(settings)
    isolate(draft, list(draft.areas)[-1])
    return draft


def transit(settings: Settings) -> Draft:
    """The smallest area hangs on the next smallest, and at their peak even both together are short.

    There are at least three areas.
    """
    draft = draft_study(replace(settings, areas=max(settings.areas, 3)))
    sink, middle, *_ = sorted(draft.areas, key=lambda name: supply_mw(draft, name).max())
    source = isolate(draft, sink, middle)
    spare_mw = _retire_idle_units(draft.areas[sink]) + _retire_idle_units(draft.areas[middle])
    needed_mw = round(float(spare_mw.min() + 0.1 * supply_mw(draft, sink).max()))
    for start, end in ((source, middle), (middle, sink)):
        add_tie(draft, start, end, 1.25 * needed_mw, np.full(settings.periods, float(needed_mw)))
    return draft


def money_up(settings: Settings) -> Draft:
    return draft_study(replace(settings, money_scale=1000))


def money_down(settings: Settings) -> Draft:
    return draft_study(replace(settings, money_scale=0.001))


def one_dear_area(settings: Settings) -> Draft:
    """Its costs are a thousand times the others', so a full tie's rent dwarfs their prices."""
    draft = draft_study(settings)
    dear = list(draft.areas.values())[-1]
    dear.units = {name: rescaled(unit, money=1000) for name, unit in dear.units.items()}
    return draft


def quarter_hours(settings: Settings) -> Draft:
    return draft_study(replace(settings, period_minutes=15))


def _retire_idle_units(drafted: AreaDraft) -> Floats:
    """Remove the units that the witness never runs. Return the capacity that it leaves unused."""
    base = drafted.operations[BASE]
    for name in [name for name, plan in base.thermal.items() if not plan.on.any()]:
        del drafted.units[name]
        for operation in drafted.operations.values():
            del operation.thermal[name]
    drafted.overhauled_unit = None
    thermal_mw = sum(unit.power_output_maximum for unit in drafted.units.values())
    return sum(
        (farm.maximum_mw for farm in base.weather.farms.values()), thermal_mw - base.supply_mw
    )
