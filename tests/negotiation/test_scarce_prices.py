"""The price of an hour in which two quick areas lack a few MW, at several paces."""

from math import isnan
from pathlib import Path

import pytest

from bench.rehearsal import Setting, rehearse
from tests.negotiation.test_awkward_studies import RefusedError, area, study, unit

PEAK_PRICE = 1000


def scarce_price(folder: Path, negotiator: Path, call_s: float) -> float:
    north = area([5000] * 23 + [10000], unit(10000, 20), unit(2000, PEAK_PRICE, rise=0))
    south = area([6000] * 23 + [10005], unit(10000, 30), shedding_price=20000)
    setting = Setting(negotiator, floor=lambda *_: call_s, floors_only=True, improve_for_s=0)
    run = rehearse(study(folder, ["ab"], 2000, a=north, b=south), setting)
    if not run.prices:
        raise RefusedError(run.reason)
    *ordinary, last = run.prices["ab0"]
    if any(map(isnan, ordinary)):
        pytest.fail("an ordinary hour has no price")
    return last


def test_cheap_rounds_find_the_price_of_a_scarce_hour(negotiator: Path, tmp_path: Path) -> None:
    assert scarce_price(tmp_path, negotiator, 0.1) == pytest.approx(PEAK_PRICE, rel=0.1)


def test_a_price_that_left_every_area_at_a_step_is_not_published(
    negotiator: Path, tmp_path: Path
) -> None:
    """These calls are too long for sharpening, whose rounds would cast doubt on the price too."""
    price = scarce_price(tmp_path, negotiator, 6)
    assert isnan(price) or price == pytest.approx(PEAK_PRICE, rel=0.1)


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="known issue W35: the price of a scarce hour is withheld, and not found",
)
def test_rounds_of_two_seconds_find_the_price_of_a_scarce_hour(
    negotiator: Path, tmp_path: Path
) -> None:
    assert scarce_price(tmp_path, negotiator, 2) == pytest.approx(PEAK_PRICE, rel=0.1)
