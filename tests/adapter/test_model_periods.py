"""Which periods a model file's costs and variables belong to."""

import pytest
from tieline.area.validator import validate
from tieline.study import InputError

from tests.adapter.price_taker import PERIODS, START, by_own_model, inputs
from tests.adapter.test_openings import packed


def balances(count):
    """The costs and the rows of 200 MW from gas at 20."""
    rows = [f"b{t}: gas_{t} - out_{t} = 200" for t in range(count)]
    return " + ".join(f"20 gas_{t}" for t in range(count)), rows


def test_an_objective_variable_counts_only_the_periods_that_are_planned(tmp_path):
    costs, rows = balances(PERIODS + 4)
    totals = [f"f: {costs} - fuel = 0", "all: 2 z - 2 fuel = 0"]
    file = packed(tmp_path, "z", rows + totals, start=START, totals={"z": "all", "fuel": "f"})
    given = inputs(file, by_own_model(inputs(file, hour=0)), 6, hour=0)
    assert validate(given, by_own_model(given)).cost == pytest.approx(2 * 200 * 20)


def test_a_longer_model_serves_a_run_without_times(tmp_path):
    given = inputs(packed(tmp_path, *balances(PERIODS + 4), start=START))
    assert validate(given, by_own_model(given)).cost == pytest.approx(PERIODS * 200 * 20)


def test_a_status_for_several_periods_must_have_the_number_of_its_last(tmp_path):
    def file(numbers):
        costs, rows = balances(PERIODS)
        rows += [f"m{t}: gas_{t} - 300 on_{numbers[t // 2]} <= 0" for t in range(PERIODS)]
        return packed(tmp_path, costs, rows)

    with pytest.raises(InputError, match="period of on_3, whose rows reach 7"):
        inputs(file([0, 1, 2, 3]))
    assert by_own_model(inputs(file([1, 3, 5, 7]))).series["gas_{t}"].tolist() == [200] * PERIODS
