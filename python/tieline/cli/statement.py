"""An area's report, for a person."""

import math

from tieline.api.report import Report
from tieline.area.alone import Finding
from tieline.cli import screen
from tieline.client import shortages


def show(report: Report, *, with_alone: bool) -> None:
    schedule, start = report.schedule, report.from_period
    print(f"{report.area}, {schedule.name}, periods {start} to {schedule.periods - 1}")
    for name, shortage in shortages.of_series(report.plan.shortages_mw, start).items():
        (line,) = shortages.describe({name: shortage})
        print(f"{line}: {report.shortage_mwh(name):,.1f} MWh in all.")
    if not report.plan.series:
        print(_plan_of(report))
    if report.plan.storage:
        _show_stores(report)
    elif report.plan.series:
        for name, mwh in report.missed_final_mwh.items():
            print(f"{name} cannot reach a required level, and misses it by {mwh:,.1f} MWh.")
    screen.show_figures(
        ["tie", "neighbour"],
        ["exported MWh", "imported MWh", "income"],
        [
            (t.tie, t.neighbour, *map(whole, (t.exported_mwh, t.imported_mwh, t.income)))
            for t in report.trades
        ],
    )
    screen.show_figures(
        ["whole tie"],
        ["losses MWh", "cost of the losses", "congestion income after that"],
        [
            (t.tie, *map(whole, (t.loss_mwh, t.loss_cost, t.congestion_income)))
            for t in report.trades
        ],
    )
    screen.show_shadow_prices({n: p[start:] for n, p in schedule.shadow_prices_per_mwh.items()})
    if schedule.limits_lost:
        print("Any shadow prices of shared limits were lost in a restore.")
    _line("Production and start-ups", report.cost - report.shortage_cost)
    if report.shortage_cost:
        _line("Shortages and overloads", report.shortage_cost)
    _line("Income at the border prices", report.income)
    _line("Net cost", report.net_cost)
    if with_alone:
        _show_gain(report)


def _plan_of(report: Report) -> str:
    start, plan, hours = report.from_period, report.plan, report.schedule.period_hours
    running = sum(unit.on[start:].any() for unit in plan.thermal.values())
    thermal_mwh = hours * sum(unit.output_mw[start:].sum() for unit in plan.thermal.values())
    renewable_mwh = hours * sum(mw[start:].sum() for mw in plan.renewable_mw.values())
    return (
        f"{running} of {len(plan.thermal)} thermal units make {thermal_mwh:,.0f} MWh, "
        f"and renewables {renewable_mwh:,.0f} MWh."
    )


def _show_stores(report: Report) -> None:
    start, hours, rows = report.from_period, report.schedule.period_hours, []
    for name, store in report.plan.storage.items():
        moved_mwh = (hours * mw[start:].sum() for mw in (store.charge_mw, store.discharge_mw))
        rows.append((name, *map(whole, (*moved_mwh, store.level_mwh[-1]))))
    screen.show_figures(["store"], ["charged MWh", "discharged MWh", "final MWh"], rows)
    for name, mwh in report.missed_final_mwh.items():
        print(f"{name} cannot reach its final level, and ends {mwh:,.1f} MWh below it.")


def _show_gain(report: Report) -> None:
    alone = report.alone
    if alone.finding == Finding.POSSIBLE:
        _line("Cost of going alone", alone.cost, alone.least_cost)
        _line("Gain", report.gain, report.least_gain)
        return
    periods = shortages.periods_text(alone.short_periods)
    where = f" The best attempt fails in {periods}." if alone.short_periods else ""
    if alone.finding == Finding.IMPOSSIBLE:
        mwh = alone.least_shortfall_mw * report.schedule.period_hours
        least_mwh = math.floor(round(10 * mwh, 6)) / 10  # so that it stays true
        why = f"It would miss its balance or reserve by at least {least_mwh:,.1f} MWh."
        print("The area cannot go alone, so no gain can be calculated.")
        print(why + where if mwh else "Its own solver finds no plan without the ties.")
    else:
        print(f"No plan for going alone was found, though one may exist.{where}")
        _line("Gain, at least", _rounded_down(report.least_gain))


def _line(label: str, money: float | None, least: float | None = None) -> None:
    proof = "" if least is None else f"   (proven: at least {whole(_rounded_down(least))})"
    print(f"{label:<28}{whole(money):>15}{proof}", flush=True)


def _rounded_down(least: float | None) -> float | None:
    """So that a lower bound stays true."""
    return math.floor(round(least, 6)) if least and math.isfinite(least) else least


def whole(amount: float | None) -> str:
    return "unknown" if amount is None or math.isnan(amount) else f"{round(amount):,}"
