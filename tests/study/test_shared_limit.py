import json

import pytest
from tieline.study import InputError
from tieline.study.documents import Source
from tieline.study.grid_file import parse_grid

GRID = {
    "periods": 2,
    "areas": ["north", "south"],
    "ties": {"link": {"from": "north", "to": "south", "limit_mw": 9}},
    "limits": {"cut": {"ties": {"link": [1, 2]}, "net_exports": {"south": 0.25}, "limit_mw": 5}},
}


def patched(patch):
    files = {"grid.json": GRID, "patch.json": patch}
    return parse_grid(*(Source(name, json.dumps(each).encode()) for name, each in files.items()))


def test_a_net_export_weighs_on_each_of_its_areas_ties():
    assert patched({}).limit_weights("cut")["link"].tolist() == [0.75, 1.75]


@pytest.mark.parametrize(
    ("change", "words"),
    [
        ({"ties": {"lnik": 1}}, "limits.cut.ties.lnik: .*did you mean 'link'"),
        ({"ties": {"lnik": None}}, "limits.cut.ties.lnik: cannot be removed"),
        ({"net_exports": {"west": 1}}, "limits.cut.net_exports.west: is not one of"),
        ({"net_exports": {"south": "1"}}, "limits.cut.net_exports.south: must be a number"),
        ({"ties": None, "net_exports": None}, "must have a weight"),
        ({"limit_mw": [1, 2, 3]}, "limits.cut.limit_mw: must have one number for each"),
        ({"limit_mw": None}, "limits.cut.limit_mw"),
        ({"net_export": {}}, "did you mean 'net_exports'"),
    ],
)
def test_a_fault_in_a_limit_is_named(change, words):
    with pytest.raises(InputError, match=words):
        patched({"limits": {"cut": change}})


def test_a_scenario_cannot_remove_a_tie_that_a_limit_names():
    with pytest.raises(InputError, match=r"limits\.cut\.ties\.link"):
        patched({"ties": {"link": None}})
