"""`accepted`, `answered` and `what-ifs`: what an area answers for, and what it has answered."""

import json
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from typing import Annotated, Any, Literal

from typer import Option

from tieline.cli import options
from tieline.cli.exits import tell
from tieline.client import Access, BadRequestError, Gateway, shortages
from tieline.v1.acceptance_pb2 import Acceptance, AnsweredRun, Shortage, TieLimits, WhatIfCap

_Cap = Literal["what_if_cap", "operators_cap", "unpublished_cap"]
_CAPPED: dict[_Cap, tuple[str, str]] = {
    "what_if_cap": ("what-if", ""),
    "operators_cap": ("what-if", " of other operators"),
    "unpublished_cap": ("run", " without a version"),
}

Per = Annotated[
    str,
    Option(metavar="TIME", help="The length of time to which --most applies. The default is 24h."),
]


def accepted(folder: options.Dir, area: options.Area = None, as_json: options.Json = False) -> None:
    """Show the ties and limits that your area has accepted. Use `load` to change them."""
    with _own_gateway(folder, area) as gateway:
        files = gateway.acceptance().files
    lines = [
        f"{f'Scenario {file.scenario}' if file.scenario else 'grid.json'}: {_limits_text(file)}"
        for file in files
    ]
    tell(
        "\n".join(lines)
        or "No ties have been accepted, so no run is answered: run `tieline load`.",
        {"files": [{"scenario": file.scenario or None, "ties": _ties(file)} for file in files]},
        as_json=as_json,
    )


def answered(
    folder: options.Dir,
    area: options.Area = None,
    limit: Annotated[int, Option(min=1, max=1_000_000, help="The number of runs to list.")] = 20,
    as_json: options.Json = False,
) -> None:
    """List the runs that your area has answered or declined, with their tie limits."""
    with _own_gateway(folder, area) as gateway:
        runs = [(run, _why_no_schedule(gateway, run)) for run in gateway.answered(limit)]
    if as_json:
        print(json.dumps({"runs": [_report(*each) for each in runs]}))
    else:
        print("\n".join(_summary(*each) for each in runs) or "No run has reached this area.")


def what_ifs(
    folder: options.Dir,
    area: options.Area = None,
    most: Annotated[
        int | None,
        Option(
            metavar="N",
            min=0,
            max=1000,
            help="Answer at most N what-ifs in the time given by --per.",
        ),
    ] = None,
    per: Per = "",
    refuse: Annotated[bool, Option("--refuse", help="Answer no what-ifs.")] = False,
    allow: Annotated[
        bool, Option("--allow", help="Answer all what-ifs, which is the default.")
    ] = False,
    of_operators: Annotated[
        bool,
        Option("--of-operators", help="Mean only the what-ifs that other areas' operators submit."),
    ] = False,
    unpublished: Annotated[
        bool,
        Option(
            "--unpublished",
            help="Mean the publishing runs that have no version instead, such as cancelled ones. "
            "At this cap, your area declines every publishing run.",
        ),
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Limit how many what-ifs your area answers. With no option, show the limit."""
    if (choices := (most is not None) + refuse + allow) > 1:
        raise BadRequestError("--most, --refuse and --allow: give only one")
    if unpublished and (of_operators or refuse):
        raise BadRequestError("--unpublished: goes with neither --of-operators nor --refuse")
    if per and most is None:
        raise BadRequestError("--per: needs --most")
    cap = WhatIfCap(most=most or 0)
    cap.per.FromTimedelta(timedelta(seconds=options.seconds("--per", per or "24h")))
    with _own_gateway(folder, area) as gateway:
        if choices:
            now = gateway.cap_what_ifs(
                None if allow else cap, of_operators=of_operators, unpublished=unpublished
            )
        else:
            now = gateway.acceptance()
    kind: _Cap = (
        "unpublished_cap" if unpublished else "operators_cap" if of_operators else "what_if_cap"
    )
    text = _cap(now, "what_if_cap")[0]
    for other in list(_CAPPED)[1:]:
        if now.HasField(other) or (unpublished and other == kind):
            text += f"\n{'But: ' * now.HasField(other)}{_cap(now, other)[0]}"
    tell(text, _cap(now, kind)[1], as_json=as_json)


@contextmanager
def _own_gateway(folder: Path, area: str | None) -> Iterator[Gateway]:
    access = Access.open(folder)
    with Gateway(access.endpoint(access.own_area(area))) as gateway:
        yield gateway


def _cap(accepted: Acceptance, kind: _Cap) -> tuple[str, dict[str, object]]:
    one, whose = _CAPPED[kind]
    cap: WhatIfCap = getattr(accepted, kind)
    if not accepted.HasField(kind):
        return f"Every {one}{whose} is answered.", {"most": None, "per_s": None}
    if not cap.most:
        return f"No {one}{whose} is answered.", {"most": 0, "per_s": None}
    per = cap.per.ToTimedelta()
    text = f"The cap on {one}s{whose} is {cap.most} in any {per}."
    return text, {"most": cap.most, "per_s": per.total_seconds()}


def _ties(limits: TieLimits) -> dict[str, dict[str, Any]]:
    return {
        tie.name: {
            "from": tie.from_area,
            "to": tie.to_area,
            "limit_mw": tie.limit_mw,
            "reverse_limit_mw": tie.reverse_limit_mw,
            "forced_mw": tie.forced_mw,
        }
        for tie in limits.ties
    }


def _why_no_schedule(gateway: Gateway, run: AnsweredRun) -> str:
    with suppress(BadRequestError):  # Only the last few texts are kept.
        return gateway.failure(run.run) if run.no_schedule else ""
    return ""


def _report(run: AnsweredRun, why_no_schedule: str) -> dict[str, object]:
    return {
        "number": run.number,
        "run": run.run,
        "received": run.received.ToJsonString(),
        "scenario": run.scenario or None,
        "what_if": run.what_if,
        "for_another_operator": run.for_another_operator,
        "from_period": run.from_period,
        "area_revision": run.area_revision or None,
        "ties": _ties(run.limits),
        "calls": run.calls,
        "calls_in_advance": run.calls_in_advance,
        "alternatives": run.alternatives,
        "short_periods": list(run.short_periods),
        "shed": _shortage(run.shed),
        "reserve_short": _shortage(run.reserve_short),
        "overload": _shortage(run.overload),
        "no_schedule": run.no_schedule,
        "why_no_schedule": why_no_schedule or None,
        "declined": run.declined or None,
    }


def _shortage(shortage: Shortage) -> dict[str, object] | None:
    periods = list(shortage.periods)
    return {"periods": periods, "peak_mw": shortage.peak_mw} if periods else None


def _summary(run: AnsweredRun, why_no_schedule: str) -> str:
    short = shortages.periods_text(run.short_periods)
    fewest = f"{run.calls - run.calls_in_advance} to " if run.calls_in_advance else ""
    facts = [
        f"{run.run}: {fewest}{run.calls} calls",
        f"revision {run.area_revision}" if run.area_revision else "",
        "another operator's " * run.for_another_operator + "what-if" * run.what_if,
        run.scenario and f"scenario {run.scenario}",
        f"from period {run.from_period}" if run.from_period else "",
        f"in surplus or short in {short}" if run.short_periods else "",
        "no schedule at any flows" * run.no_schedule,
    ]
    lines = [
        ", ".join(filter(None, facts)),
        why_no_schedule,
        *shortages.describe(shortages.of_entry(run)),
        _limits_text(run.limits) if run.HasField("limits") else "",
        run.declined and f"DECLINED: {run.declined}",
    ]
    return "\n    ".join(filter(None, lines))


def _limits_text(limits: TieLimits) -> str:
    ties = (
        f"{tie.name} from {-tie.reverse_limit_mw or 0:,.10g} to {tie.limit_mw:,.10g} MW"
        + (f" ({tie.forced_mw:,.10g} forced)" if tie.forced_mw else "")
        for tie in limits.ties
    )
    return "; ".join(ties) or "no ties"
