import pytest
from tieline.cli import options
from tieline.client import BadRequestError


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
