"""A twin need not be kept up to date with the area's units."""

from tieline.study import AreaFile

from tests.adapter.price_taker import PERIODS, inputs
from tests.catalogue.handmade import unit_document


def test_a_twin_loses_the_unit_whose_bus_the_area_has_removed():
    unit = unit_document(0, 100, 10)
    buses = {"generator_bus": {"gas": "n"}, "tie_bus": {"t": "n"}}
    area = {
        "time_periods": PERIODS,
        "demand": 50,
        "reserves": 0,
        "thermal_generators": {"gas": unit},
        "network": {"load_share": {"n": 1}, "lines": {}, **buses},
        "twin": {"thermal_generators": {"gas": unit, "old": unit}},
    }
    twin = inputs(area).file.twin
    assert isinstance(twin, AreaFile)
    assert list(twin.thermal_generators) == ["gas"]
