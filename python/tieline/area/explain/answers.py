"""The documents with which a worker answers the questions of its area's page."""

from pydantic_core import to_json

from tieline.area.explain.account import Account
from tieline.area.explain.explainer import Explainer
from tieline.area.explain.published import Published
from tieline.v1.explanation_pb2 import TOPIC_GAIN, TakeQuestionResponse


def answer(taken: TakeQuestionResponse, only_solver: str | None = None) -> bytes:
    published = Published(taken.version, only_solver)
    since = Published(taken.since, only_solver) if taken.HasField("since") else None
    is_gain = taken.question.topic == TOPIC_GAIN
    return to_json(
        _gain(published) if is_gain else _dispatch(published, since), inf_nan_mode="null"
    )


def _dispatch(published: Published, since: Published | None) -> dict[str, object]:
    """The buses are named once, and not in every period."""
    periods = list(map(Explainer(published, since).explain, range(published.inputs.brief.periods)))
    return {
        "buses": list(periods[-1].bus_prices),
        "periods": [vars(each) | {"bus_prices": [*each.bus_prices.values()]} for each in periods],
    }


def _gain(published: Published) -> dict[str, object]:
    account = Account(published)
    fields = "from_period", "cost", "income", "net_cost", "trades", "alone", "gain", "least_gain"
    return {name: getattr(account, name) for name in fields}
