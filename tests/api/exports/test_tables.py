from dataclasses import replace
from datetime import datetime
from io import StringIO

import pandas as pd
import pytest
from tieline.api.difference import compare
from tieline.client import BadRequestError
from tieline.v1.border_pb2 import Tie

from tests.api.exports.made import EAST, FAR, START, WEST, schedule


def test_pandas_reads_the_csv_back_exactly() -> None:
    text = StringIO(schedule().to_csv())
    rows = pd.read_csv(text, parse_dates=["start"])
    flows = rows.pivot(index="start", columns="tie", values="mw")
    assert flows.to_dict() == schedule().flows.to_dict()
    assert flows.index[0] == START
    assert rows[rows.tie == "cable"].price.isna().all()
    link, ends = rows[rows.tie == "link, 1"], schedule().end_prices["link, 1"]
    assert list(link.from_price) == list(ends["from"]) == [30, 30, -5, 3]
    assert list(link.to_price) == list(ends["to"]) == [30, 32, -5, 63]
    assert list(link.price_agreed) == list(schedule().prices_agreed["link, 1"]) == [1, 0, 1, 0]
    assert schedule().of_area(FAR).end_prices.empty


def test_net_exports_follow_the_direction_of_each_tie() -> None:
    assert schedule().net_exports.iloc[2].to_dict() == {WEST: -250.5, EAST: 247.5, FAR: 3}
    assert schedule().of_area(FAR).net_exports.iloc[2].to_dict() == {FAR: 3}


def test_a_start_is_taken_as_utc_and_cannot_overrule_the_versions_own() -> None:
    for text in ("2028-02-28T23:30", "2028-02-29T00:30+01:00"):
        assert schedule(start=None).starting(datetime.fromisoformat(text)) == schedule()
    with pytest.raises(BadRequestError, match="starts at 2028-02-28T23:30Z"):
        schedule().starting(datetime(2030, 1, 1))


def test_versions_are_compared_at_like_times_when_the_horizon_has_rolled() -> None:
    first = schedule()
    second = schedule(start=first.time_of(2), flows_mw={"cable": [3.2, 10, 99, 99]})
    found = compare(first, second)
    assert found.periods == range(2)
    summary = [(c.tie, c.periods_changed, c.largest_mw, c.largest_in_period) for c in found.changes]
    assert summary == [("link, 1", 1, 250.5, 0), ("cable", 1, 6, 1)]
    assert found.changes[1].net_mwh == pytest.approx(6.2 / 4)
    assert compare(second, first).periods == range(2, 4)
    with pytest.raises(BadRequestError, match="no period in common"):
        compare(first, schedule(start=first.time_of(4)))


def test_a_tie_whose_ends_were_swapped_is_compared_in_one_direction() -> None:
    first = schedule()
    ties = {**first.ties, "cable": Tie(from_area=EAST, to_area=FAR)}
    second = schedule(ties=ties, flows_mw={**first.flows_mw, "cable": [-1, -2, -3, 4]})
    assert [change.change_mw for change in compare(first, second).changes] == [[0, 0, 0, 8]]


@pytest.mark.parametrize("name", ["=1+2", "+north", "-A1", "@west", " =A1", "\t=A1", "'s-Heer"])
def test_a_name_is_never_a_formula(name):
    ties = {name: Tie(from_area=name, to_area=EAST)}
    text = schedule(ties=ties, flows_mw={name: [-1.0, 2, 3, 4]}).to_csv()
    first = pd.read_csv(StringIO(text)).iloc[0]
    assert (first.tie, first.from_area, first.to_area) == (f"'{name}", f"'{name}", EAST)
    assert first.mw == -1


@pytest.mark.parametrize("name", ["a\r=1+1", "a\n=1+1", 'a",=1+1'])
def test_a_name_stays_in_its_cell(name):
    ties = {name: Tie(from_area=EAST, to_area=EAST)}
    text = schedule(ties=ties, flows_mw={name: [1.0, 2, 3, 4]}).to_csv()
    assert list(pd.read_csv(StringIO(text)).tie) == [name] * 4


def test_shadow_prices_have_a_row_for_each_limit_and_period():
    priced = replace(schedule(), shadow_prices_per_mwh={"=north": [0, 2.5, 0, 1], "b": [0] * 4})
    rows = pd.read_csv(StringIO(priced.limits_to_csv()), parse_dates=["start"])
    assert list(rows.limit.unique()) == ["'=north", "b"]
    assert list(rows.shadow_price) == [0, 2.5, 0, 1, 0, 0, 0, 0]
    assert rows.start[0] == START
