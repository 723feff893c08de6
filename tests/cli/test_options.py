import pytest
from tieline.cli import options
from tieline.client import BadRequestError
from tieline.client.improving import improvement
from tieline.v1.coordinator_pb2 import Improvement


@pytest.mark.parametrize(
    ("text", "seconds"),
    [("900s", 900), ("15m", 900), ("1h30m", 5400), ("250ms", 0.25), ("0.5", 0.5), ("1.5s", 1.5)],
)
def test_lengths_of_time(text: str, seconds: float) -> None:
    assert options.seconds("--deadline", text) == seconds


@pytest.mark.parametrize("text", ["", "s", "soon", "-5s", "-5", "5 s", "5sx", "nan", "inf", "1e30"])
def test_a_bad_length_of_time_names_its_option(text: str) -> None:
    with pytest.raises(BadRequestError, match="--deadline"):
        options.seconds("--deadline", text)


def test_solve_floors_with_and_without_an_area() -> None:
    assert options.solve_floors(["north=40", "2", "a=b=3s"]) == {"north": 40, "": 2, "a=b": 3}


def test_a_good_enough_gap_is_money_or_a_percentage() -> None:
    assert improvement("5000") == improvement(5000) == Improvement(gap=5000)
    assert improvement("0.5%") == Improvement(gap_share=0.005)
    assert improvement() is None


@pytest.mark.parametrize("text", ["", "%", "-1", "nan", "inf%", "1%%", "wide"])
def test_a_bad_gap_names_its_option(text: str) -> None:
    with pytest.raises(BadRequestError, match="--good-enough-gap"):
        improvement(text)
