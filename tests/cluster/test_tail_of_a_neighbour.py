"""The flows of a standing vote's tail have to suit the neighbour that stays, too."""

import pytest

from tests.catalogue.handmade import unit_document
from tests.cluster.rig import Rig, write_json
from tests.known_issues import expect, known_issue


def roll_without_a(rig, known_refusal):
    done = rig.run("--allow-hold", "--start", "2090-01-02T00:00Z")
    expect(known_refusal not in done.stdout, done.stdout)
    assert done.json()["absent"] == ["a"]


RISING = known_issue(
    "known issue H1021: A roll without an absent area is refused if a neighbour cannot meet "
    "the tail's flows, which differ from the day before and which it was never asked about. Roll "
    "when the area is back.",
)


@pytest.mark.parametrize("first_mw", [20, pytest.param(0, marks=RISING)])
def test_a_day_that_repeats_can_be_rolled_to_without_an_area(tmp_path, first_mw):
    """Both areas could follow the first day's flows again, which are the town's demand."""
    rig = Rig(tmp_path, 1, "--replicas", 1)
    rig.study, day = tmp_path / "own", {"time_periods": 8, "reserves": 0}
    plant = {"demand": 100, "thermal_generators": {"g": unit_document(0, 500, 20)}}
    town = {"demand": [first_mw, *[20] * 7], "thermal_generators": {"g": unit_document(0, 40, 90)}}
    write_json(rig.study / "areas/a.json", day | plant | {"standing_vote": True})
    write_json(rig.study / "areas/b.json", day | town)
    grid = {"start": "2090-01-01T00:00Z", "periods": 8, "period_minutes": 180, "areas": ["a", "b"]}
    ties = {"t": {"from": "a", "to": "b", "limit_mw": 100}}
    write_json(rig.study / "grid.json", grid | {"ties": ties})
    with rig.running():
        rig.run().json()
        rig.kill("a-gateway-0")
        roll_without_a(rig, "b is short in periods 0-1")


TIGHTER = known_issue(
    "known issue KH5: A tail repeats the day before's flows, and an area that cannot meet "
    "them is offered no others. That is one area in ten on generated days. A roll is refused "
    "while such an area is absent. `status` names it beforehand. Roll when it is back.",
)


@pytest.mark.parametrize("later_mw", [470, pytest.param(495, marks=TIGHTER)])
def test_an_exporter_can_be_absent_in_the_roll_to_a_tighter_day(tmp_path, later_mw):
    """It exports 20 MW on the first day. The town could do without them on the second."""
    rig = Rig(tmp_path, 1, "--replicas", 1)
    start = {"start": "2090-01-01T00:00Z"}
    rig.study, days = tmp_path / "own", start | {"time_periods": 16, "reserves": 0}
    demand = [*[100] * 8, *[later_mw] * 8]
    plant = {"demand": demand, "thermal_generators": {"g": unit_document(0, 500, 20)}}
    town = {"demand": 20, "thermal_generators": {"g": unit_document(0, 40, 90)}}
    write_json(rig.study / "areas/a.json", days | plant | {"standing_vote": True})
    write_json(rig.study / "areas/b.json", days | town)
    grid = start | {"periods": 8, "period_minutes": 180, "areas": ["a", "b"]}
    ties = {"t": {"from": "a", "to": "b", "limit_mw": 100}}
    write_json(rig.study / "grid.json", grid | {"ties": ties})
    with rig.running():
        for _ in range(3):  # Each version could try another tail.
            rig.run().json()
        rig.kill("a-gateway-0")
        roll_without_a(rig, "does not cover this run's periods")
