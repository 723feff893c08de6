"""Short chains in which an operator changes its mind about a measurement."""

from dataclasses import replace

import pytest

from tests.chains.chain import Chain, Request
from tests.chains.system import Measurement, UnitState

UNIT, PERIOD = "north-base", 2


def at_mw(mw: float) -> Measurement:
    return Measurement(PERIOD, UnitState(True, 9, mw))


# A number states that output, and None withdraws the last. The unit is planned at 300 MW.
@pytest.mark.parametrize(
    ("steps", "starts_from_mw"),
    [
        ([100, 150, None], 100),
        ([100, "run", 150, None], 100),
        ([100, 150, "run", None], 100),
        ([100, "run", None, 150, None], 300),
    ],
)
def test_a_withdrawn_correction_is_as_if_it_had_never_been_stated(
    chain: Chain, steps: list[float | str | None], starts_from_mw: float
) -> None:
    chain.load(chain.system.with_unit(UNIT, replace(chain.system.units[UNIT], ramp_mw=50)))
    assert chain.run(Request(chain.latest, first=PERIOD))
    for step in steps:
        if isinstance(step, str):
            assert chain.run(Request(chain.latest, first=PERIOD))
        elif step:
            chain.measure("north", {UNIT: (last := at_mw(step))}, as_table=False)
        else:
            chain.measure("north", {UNIT: replace(last, withdrawn=True)}, as_table=False)
    assert chain.run(Request(chain.latest, first=PERIOD))
    mw, _ = chain.latest.periods[PERIOD].running[UNIT]
    assert mw == pytest.approx(min(starts_from_mw + 50, 300), abs=0.1)
