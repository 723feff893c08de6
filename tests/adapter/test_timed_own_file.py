"""A file with a `start` is checked on all its periods, since any of them may be used."""

import json

import numpy as np
import pytest
from tieline.adapter import Area, Engine
from tieline.study import InputError, own_file
from tieline.study.area_file import parse_area
from tieline.v1.border_pb2 import Brief

pytest.importorskip("pypsa", reason="`make test` installs it")


def check(load_mw: list[float | None], run: str = "") -> None:
    costs = [10] * min(len(load_mw), 20)
    file = {
        "solver": "pypsa",
        "start": "2030-01-01T00:00Z",
        "buses": {"bus": {}},
        "loads": {"town": {"bus": "bus", "p_set": load_mw}},
        "generators": {"gas": {"bus": "bus", "p_nom": 300, "marginal_cost": costs}},
    }
    parse_area("a", Brief(run=run, periods=8, period_ms=3_600_000), json.dumps(file).encode())


@pytest.mark.parametrize("periods", [5, 8, 16, 24])
def test_its_series_can_have_any_length(periods: int) -> None:
    check([100] * periods)


@pytest.mark.parametrize("periods", [5, 8, 16])
def test_a_gap_in_its_last_period_is_found(periods: int) -> None:
    with pytest.raises(InputError, match="p_set: must be a number in every period"):
        check([*[100] * (periods - 1), None])


def test_a_stored_gap_in_tomorrow_does_not_stop_todays_run() -> None:
    check([*[100] * 15, None], run="today")


class OneDay(Engine):
    typical_price = 50

    def __init__(self, area: Area) -> None:
        if np.isnan(area.series(area.file["demand"])).any():
            raise ValueError("the demand has a gap")
        if area.periods > 24:
            raise ValueError("it plans one day at most")

    plan = violations = cost = None  # type: ignore[assignment]


def test_an_operators_engine_need_not_read_more_than_a_horizon(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(own_file, "find_solver", lambda _: OneDay)
    file = {"solver": "own:OneDay", "start": "2030-01-01T00:00Z", "demand": [100] * 48}
    assert own_file.OwnFile(file).check(Brief(periods=8, period_ms=3_600_000))


@pytest.mark.parametrize(("before", "after"), [(15, 0), (8, 30), (20, 9), (26, 0)])
def test_a_gap_in_the_tomorrow_of_an_operators_engine_is_found(
    before: int,
    after: int,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    monkeypatch.setattr(own_file, "find_solver", lambda _: OneDay)
    demand = [*[100] * before, None, *[100] * after]
    file = {"solver": "own:OneDay", "start": "2030-01-01T00:00Z", "demand": demand}
    with pytest.raises(ValueError, match="gap, in the horizon from period"):
        own_file.OwnFile(file).check(Brief(periods=8, period_ms=3_600_000))
