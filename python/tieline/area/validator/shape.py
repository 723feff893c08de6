"""Whether a plan covers the right items and periods, and keeps the past."""

from collections.abc import Sequence

import numpy as np

from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator.findings import Findings
from tieline.common.arrays import Bools, Floats
from tieline.study.fields import LARGEST_NUMBER

Rows = tuple[Floats | Bools, ...]
_POWERS = 3  # the rows that are zero in an idle item. A store has a level as well.


def check_shape(findings: Findings, inputs: AreaInputs, plan: Plan) -> None:
    """The other checks may be made only if this one finds nothing."""
    if plan.area != inputs.name:
        findings.add("format", "", f"the plan is for {plan.area!r}")
    rows, current, periods = _rows(plan), _current_items(inputs, plan), inputs.brief.periods
    earlier = _rows(inputs.past) if inputs.brief.from_period > 0 else {}
    for item in sorted(current - rows.keys()):
        findings.add("missing", item, "is missing")
    for item in sorted(rows.keys() - current - earlier.keys()):
        findings.add("unknown", item, "does not belong to the area")
    if _are_series([row for series in rows.values() for row in series], periods):
        # The other numbers are bounded by the files' limits.
        for name, row in plan.series.items():
            reason = f"must be no larger than {LARGEST_NUMBER:g}"
            findings.forbid("format", [f"series/{name}"], np.abs(row) > LARGEST_NUMBER, reason)
        return
    for item, series in rows.items():
        if not _are_series(series, periods):
            findings.add("format", item, f"must have a finite number for each of {periods} periods")


def _are_series(rows: Sequence[Floats | Bools], periods: int) -> bool:
    return {row.shape for row in rows} <= {(periods,)} and bool(np.isfinite(rows).all())


def check_past(findings: Findings, inputs: AreaInputs, plan: Plan) -> None:
    """The past must equal the base plan's exactly. What a plan does not name is idle."""
    start = inputs.brief.from_period
    if start == 0:
        return
    now, before, current = _rows(plan), _rows(inputs.past), _current_items(inputs, plan)
    idle = (np.zeros(inputs.brief.periods),)
    for item in now | before:
        new_rows, old_rows = now.get(item, idle), before.get(item, idle)
        if (item in now) != (item in before):
            new_rows, old_rows = new_rows[:_POWERS], old_rows[:_POWERS]
        if item in current and _past(new_rows, start) == _past(old_rows, start):
            continue
        new, old = np.array(new_rows), np.array(old_rows)
        changed = np.flatnonzero((new != old)[:, :start].any(axis=0))
        if changed.size:
            findings.add("past", item, "differs from the base version", int(changed[0]))
        if item not in current:
            findings.forbid(
                "unknown", [item], (new[:_POWERS] != 0).any(axis=0), "is used but is gone"
            )


def _past(rows: Rows, start: int) -> list[object]:
    """Quick to compare. Rows that differ in this may still have equal numbers."""
    return [(row.dtype, row[:start].tobytes()) for row in rows]


def _current_items(inputs: AreaInputs, plan: Plan) -> set[str]:
    flows = {f"flows/{tie.name}" for tie in inputs.brief.ties}
    if inputs.own:  # only its solver knows which series a plan should have
        return flows | {f"series/{name}" for name in plan.series}
    return flows | {
        *(f"thermal/{name}" for name in inputs.file.thermal_generators),
        *(f"renewable/{name}" for name in inputs.file.renewable_generators),
        *(f"storage/{name}" for name in inputs.file.storage),
        *plan.shortage_mw,  # optional; check_system says whether they may be above zero
    }


def _rows(plan: Plan) -> dict[str, Rows]:
    return {
        **{f"flows/{name}": (mw,) for name, mw in plan.flows_mw.items()},
        **{f"thermal/{n}": (u.on, u.output_mw, u.reserve_mw) for n, u in plan.thermal.items()},
        **{f"renewable/{name}": (mw,) for name, mw in plan.renewable_mw.items()},
        **{f"storage/{name}": tuple(store) for name, store in plan.storage.items()},
        **{f"series/{name}": (row,) for name, row in plan.series.items()},
        **{name: (mw,) for name, mw in plan.shortage_mw.items()},
    }
