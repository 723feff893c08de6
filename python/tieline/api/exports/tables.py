"""CSV, with one row for each item and period, so that no column depends on the grid."""

from __future__ import annotations

import csv
import io
from collections.abc import Iterable, Iterator, Mapping
from itertools import chain
from typing import TYPE_CHECKING

from tieline.client import BadRequestError

if TYPE_CHECKING:
    from tieline.api.schedule_data import ScheduleData
    from tieline.area.explain.congestion import Congestion
    from tieline.area.model.plan import Plan

_PRICE_COLUMNS = "price", "from_price", "to_price", "price_agreed"
SCHEDULE_COLUMNS = (
    "version",
    "tie",
    "from_area",
    "to_area",
    "period",
    "start",
    "mw",
    *_PRICE_COLUMNS,
)
PLAN_COLUMNS = "version", "kind", "name", "period", "start", "mw", "on", "reserve_mw"
LIMIT_COLUMNS = "version", "limit", "period", "start", "shadow_price"
CONGESTION_COLUMNS = (
    *("version", "tie", "from_area", "to_area", "period", "start", "from_price", "to_price"),
    *("mwh", "loss_mwh", "loss_cost", "congestion_income"),
)

_FORMULA_SIGNS = "=", "+", "-", "@", "'"

Row = tuple[object, ...]


def schedule_csv(schedule: ScheduleData) -> str:
    return _csv(SCHEDULE_COLUMNS, _schedule_rows(schedule))


def limits_csv(schedule: ScheduleData) -> str:
    if schedule.limits_lost and not schedule.shadow_prices_per_mwh:
        lost = f"the shadow prices of version {schedule.version} were lost in a restore"
        raise BadRequestError(f"{lost}: not found")
    starts, prices = _starts(schedule), schedule.shadow_prices_per_mwh
    rows = (
        (schedule.version, limit, period, starts[period], *_if_scheduled(schedule, period, price))
        for limit in prices
        for period, price in enumerate(prices[limit])
    )
    return _csv(LIMIT_COLUMNS, rows)


def congestion_csv(by_tie: Mapping[str, Congestion], schedule: ScheduleData) -> str:
    starts, rows = _starts(schedule), []
    for name, congestion in by_tie.items():
        tie, ends = schedule.ties[name], schedule.end_prices_per_mwh.get(name, {})
        prices = (ends.get(end, [None] * schedule.periods) for end in ("from", "to"))
        for period, (start, *figures) in enumerate(zip(starts, *prices, *congestion, strict=True)):
            row = schedule.version, name, tie.from_area, tie.to_area, period, start
            rows.append((*row, *_if_scheduled(schedule, period, *figures)))
    return _csv(CONGESTION_COLUMNS, rows)


def plan_csv(plan: Plan, schedule: ScheduleData) -> str:
    """The schedule gives the plan its version and its times."""
    return _csv(PLAN_COLUMNS, _plan_rows(plan, schedule))


def _schedule_rows(schedule: ScheduleData) -> Iterator[Row]:
    starts = _starts(schedule)
    for name, tie in schedule.ties.items():
        ends = schedule.end_prices_per_mwh.get(name, {})
        agreed = [int(value) for value in schedule.agreed.get(name, ())]
        columns = schedule.prices_per_mwh.get(name), ends.get("from"), ends.get("to"), agreed
        for period, mw in enumerate(schedule.flows_mw[name]):
            when, prices = (period, starts[period]), (c[period] if c else None for c in columns)
            figures = _if_scheduled(schedule, period, mw, *prices)
            yield schedule.version, name, tie.from_area, tie.to_area, *when, *figures


def _plan_rows(plan: Plan, schedule: ScheduleData) -> Iterator[Row]:
    items = [
        *(
            ("thermal", n, u.output_mw, u.on.astype(int), u.reserve_mw)
            for n, u in plan.thermal.items()
        ),
        *(("renewable", name, mw) for name, mw in plan.renewable_mw.items()),
        *(
            item
            for name, store in plan.storage.items()
            for item in (
                ("store", name, store.output_mw, [None] * schedule.periods, store.reserve_mw),
                ("charge", name, store.charge_mw),
                ("level", name, store.level_mwh),
            )
        ),
        *(("shortage", name, mw) for name, mw in plan.shortage_mw.items()),
        *(("series", name, values) for name, values in plan.series.items()),
        *(("tie", name, mw) for name, mw in plan.flows_mw.items()),
    ]
    starts = _starts(schedule)
    for kind, name, *series in items:
        for period, values in enumerate(zip(*series, strict=True)):
            figures = _if_scheduled(schedule, period, *values)
            yield schedule.version, kind, name, period, starts[period], *figures


def _if_scheduled(schedule: ScheduleData, period: int, *figures: object) -> Row:
    return () if period in schedule.unscheduled else figures


def _starts(schedule: ScheduleData) -> list[str]:
    if schedule.start is None:
        return [""] * schedule.periods
    return [f"{schedule.time_of(k):%Y-%m-%dT%H:%M:%SZ}" for k in range(schedule.periods)]


def _csv(columns: tuple[str, ...], rows: Iterable[Row]) -> str:
    padded = ((*row, *[None] * (len(columns) - len(row))) for row in rows)
    return "".join(map(_line, chain([columns], padded)))


def _line(row: Row) -> str:
    """The writer quotes a carriage return in a name only if its own lines end with one."""
    text = io.StringIO()
    csv.writer(text, lineterminator="\r\n").writerow(map(_cell, row))
    return text.getvalue().removesuffix("\r\n") + "\n"


def _cell(value: object) -> object:
    """A leading apostrophe keeps a spreadsheet from running a name as a formula.

    A name that begins with an apostrophe gets one too, so that a program can always take it off.
    """
    is_formula = isinstance(value, str) and value.lstrip().startswith(_FORMULA_SIGNS)
    return f"'{value}" if is_formula else value
