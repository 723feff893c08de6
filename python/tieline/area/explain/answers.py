"""The documents with which a worker answers the questions of its area's page."""

from collections.abc import Callable

from pydantic_core import to_json

from tieline.area.explain.account import Account
from tieline.area.explain.explainer import Explainer
from tieline.area.explain.published import Published
from tieline.area.explain.unit_limits import unit_limits
from tieline.v1.explanation_pb2 import (
    TOPIC_DISPATCH,
    TOPIC_GAIN,
    TOPIC_LIMITS,
    TakeQuestionResponse,
)


def answer(taken: TakeQuestionResponse, only_solver: str | None = None) -> bytes:
    published = Published(taken.version, only_solver)
    since = Published(taken.since, only_solver) if taken.HasField("since") else None
    documents: dict[int, Callable[[], object]] = {
        TOPIC_DISPATCH: lambda: _dispatch(published, since),
        TOPIC_GAIN: lambda: _gain(published),
        TOPIC_LIMITS: lambda: unit_limits(taken.version.plan.inputs, only_solver),
    }
    return to_json(documents[taken.question.topic](), inf_nan_mode="null")


def _dispatch(published: Published, since: Published | None) -> dict[str, object]:
    """The buses are named once, and not in every period."""
    periods = list(map(Explainer(published, since).explain, range(published.inputs.brief.periods)))
    return {
        "buses": list(periods[-1].bus_prices),
        "periods": [vars(each) | {"bus_prices": [*each.bus_prices.values()]} for each in periods],
        "outages": _outages(published),
    }


def _outages(published: Published) -> list[dict[str, object]]:
    """Those that the version's run had, a period at a time, in the form of a GetChangesResponse."""
    if published.inputs.own:
        return []
    file = published.inputs.file
    return [
        {"unit": name, "fromPeriod": t, "untilPeriod": t + 1}
        for name in (file.outages.keys() | file.recorded_outages) & file.equipment().keys()
        for t, is_out in enumerate(file.out(name))
        if is_out
    ]


def _gain(published: Published) -> dict[str, object]:
    account = Account(published)
    fields = "from_period", "cost", "income", "net_cost", "trades", "alone", "gain", "least_gain"
    return {name: getattr(account, name) for name in fields}
