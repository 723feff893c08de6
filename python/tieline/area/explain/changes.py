"""How one period differs between two versions: first in the files, and then in the result."""

import math
from collections.abc import Mapping

from tieline.area.explain.facts import Change, figure
from tieline.area.explain.published import Published

_UNCHANGED_MW = 0.5  # the two ends of a tie may disagree by this much
_UNCHANGED_PRICE_SHARE = 0.01
_KINDS = (
    *("outage", "capacity", "demand", "reserve", "forecast", "import limit", "export limit"),
    *("shortage", "export", "thermal", "renewable", "store", "series", "price"),
)

Figures = Mapping[tuple[str, str], float]  # by kind and name


def changes(now: Published, earlier: Published, period: int) -> list[Change] | None:
    """The largest of each kind come first."""
    if (then := earlier.same_period(now, period)) is None:
        return None
    signs = {name: border.sign for name, border in now.borders.items()}
    after, before = _planned(now, period, signs), _planned(earlier, then, signs)
    if earlier.has_inputs:
        after, before = {**after, **_prices(now, period)}, {**before, **_prices(earlier, then)}
    if earlier.has_inputs and period >= now.brief.from_period:  # Files do not touch a kept period.
        after, before = {**after, **_given(now, period)}, {**before, **_given(earlier, then)}
    found = []
    for kind, name in after.keys() | before.keys():
        missing = math.nan if kind == "price" else 0.0
        old, new = before.get((kind, name), missing), after.get((kind, name), missing)
        least = _UNCHANGED_PRICE_SHARE * abs(old) + 1e-9 if kind == "price" else _UNCHANGED_MW
        switch = kind == "thermal" and _is_on(now, name, period) - _is_on(earlier, name, then)
        if switch or abs(new - old) > least:
            note = {1: "started", -1: "stopped"}.get(switch)
            found.append(Change(kind, name, figure(old), figure(new), note))
    return sorted(found, key=lambda c: (_KINDS.index(c.kind), -abs(c.after - c.before), c.name))


def _is_on(published: Published, unit: str, period: int) -> int:
    return int(unit in published.plan.thermal and published.plan.thermal[unit].on[period])


def _planned(published: Published, t: int, signs: Mapping[str, int]) -> Figures:
    """The signs serve for a version whose own ties are no longer kept."""
    plan = published.plan
    if published.has_inputs:
        exports_mw = {name: border.export_mw[t] for name, border in published.borders.items()}
    else:
        exports_mw = {n: signs[n] * mw[t] for n, mw in plan.flows_mw.items() if n in signs}
    return {
        **{("export", name): mw for name, mw in exports_mw.items()},
        **{("thermal", name): unit.output_mw[t] for name, unit in plan.thermal.items()},
        **{("renewable", name): mw[t] for name, mw in plan.renewable_mw.items()},
        **{("store", name): store.output_mw[t] for name, store in plan.storage.items()},
        **{("shortage", name): mw[t] for name, mw in plan.shortage_mw.items()},
        **{("series", name): values[t] for name, values in plan.series.items()},
    }


def _prices(published: Published, t: int) -> Figures:
    return {("price", name): each.marginal_per_mwh[t] for name, each in published.borders.items()}


def _given(published: Published, t: int) -> Figures:
    figures = {}
    for name, border in published.borders.items():
        figures["import limit", name], figures["export limit", name] = border.limits_mw(t)
    if not published.inputs.own:
        file, area = published.inputs.file, published.inputs.name
        farms = file.renewable_generators.values()
        figures["demand", area], figures["reserve", area] = file.demand[t], file.reserves[t]
        figures["forecast", "renewables"] = sum(farm.power_output_maximum[t] for farm in farms)
        for name, unit in file.thermal_generators.items():
            available_mw = math.inf if unit.available_mw is None else unit.available_mw[t]
            figures["capacity", name] = min(unit.power_output_maximum, available_mw)
        for name in (file.outages.keys() | file.recorded_outages) & file.equipment().keys():
            figures["outage", name] = float(file.out(name)[t])
    return figures
