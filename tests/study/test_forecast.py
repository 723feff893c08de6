import json
from datetime import UTC
from zoneinfo import ZoneInfo

import pytest
from tieline.study import InputError
from tieline.study.area_file import AreaFile
from tieline.study.documents import Source, merge_patch
from tieline.study.forecast.columns import series_of
from tieline.study.forecast.patch import forecast_patch
from tieline.study.forecast.sheet import Notation
from tieline.study.series import all_series
from tieline.v1.border_pb2 import Brief

from tests.cluster.rig import tieline

BERLIN = ZoneInfo("Europe/Berlin")
START = "2030-01-13T11:00Z"
AREA = {
    "start": START,
    "time_periods": 4,
    "demand": [10, 20, 30, 40],
    "reserves": 1,
    "thermal_generators": {"coal": {"power_output_maximum": 90}},
    "renewable_generators": {
        name: {"power_output_minimum": [0] * 4, "power_output_maximum": 5} for name in ("w.1", "w2")
    },
}


def patch(text, area=AREA, minutes=60, horizon=None, **notation):
    content = text if isinstance(text, bytes) else text.encode()
    file, brief = (
        Source("a", json.dumps(area).encode()),
        Brief(periods=4, period_ms=minutes * 60000),
    )
    return forecast_patch(
        Source("fc.csv", content), file, brief, Notation(**notation), lambda: horizon
    ).decode()


@pytest.mark.parametrize(
    "text",
    [
        "time,demand\n2030-01-13T12:00Z,2100.5\n2030-01-13T15:00+01:00,7",
        "time,x-note,demand\n2030-01-13T12:00Z,cold,2100.5\n2030-01-13T14:00Z,,7",
        "Zeit;Demand [MW]\r\n13.01.2030 13:00;2.100,5\r\n13.01.2030 15:00;7\r\n;\r\n",
        "Load, north;;\nMade;12.01.2030 08:00;\n\nDay;Hour;demand\n13.01.30;13:00;2100,5\n"
        "13.01.30;14:00;\n13.01.30;15:00;7,0",
        'time,demand,\n1/13/2030 3:00:00 PM,7,\n1/13/2030 1:00:00 PM,"2,100.5",',
        "sep=\t\ndemand\ttime\n2 100,5\t13/01/2030 13:00\n7\t13/01/2030 15:00",
        'time, demand\n"Jan 13, 2030 13:00", 2.1005E+03\n13-Jan-2030 15:00, 7',
    ],
)
def test_every_way_of_saving_a_forecast_gives_the_same_patch(text):
    assert patch(text, zone=BERLIN) == {"start": START, "demand": [10, 2100.5, 30, 7]}


@pytest.mark.parametrize(
    ("text", "words"),
    [
        ("time,demand\n2030-01-13 12:00,1", "line 2.*--zone"),
        ("time,demand\n01/02/2030 12:00Z,1", "line 2.*--dates"),
        ("time;demand\n2030-01-13T12:00Z;2.100", "line 2, demand.*--decimal"),
        ("time;demand;w2\n2030-01-13T12:00Z;2.5;1,5", "line 2, w2.*decimal point"),
        ("time,demand\n2030-01-13T12:00Z,2100,5", "line 2.*more cells"),
        ("time;demand\n2030-01-13T12:00Z;2100;5", "line 2.*without a name"),
        ("time,demand,w2\n2030-01-13T12:00Z,21", "line 2.*fewer cells"),
        ("time,demand\n2030-01-13T12:00Z,#N/A\n2030-01-13T13:00Z,1", "line 2, demand.*#N/A"),
        ("time,demand\n2030-01-13T12:00Z,1\nTotal,1", "line 3.*Total"),
        ("time,demand\nnoon,1\n2030-01-13T13:00Z,1", "line 2.*noon"),
        ("time,demand\n2030-01-13 24:00Z,1", "line 2.*when a period begins"),
        ("time,demand\n2030-01-13T12:30Z,1", "line 2.*60 minutes"),
        ("time,demand\n2030-01-13T10:00Z,1", "line 2.*before"),
        ("time,demand\n2130-01-13T10:00Z,1", "line 2.*beyond"),
        ("time,demand\n2030-01-13T12:00Z,1\n2030-01-13T13:00+01:00,2", "line 3.*line 2"),
        ("time,demand\n2030-01-13T16:00Z,1", "demand.*no number for 2030-01-13T15:00"),
        ("time,w2\n2030-01-13T15:00Z,1", "demand.*no number for 2030-01-13T15:00"),
        ("time,demnd\n2030-01-13T12:00Z,1", "did you mean demand"),
        ("time,demand (GW)\n2030-01-13T12:00Z,1", "GW.*in MW"),
        ("time,demand,Remarks\n2030-01-13T12:00Z,1,cold", "Remarks.*x-"),
        ("time,demand,demand\n2030-01-13T12:00Z,1,2", "repeats"),
        ("time,power_output_maximum\n2030-01-13T12:00Z,1", "several"),
        ("2030-01-13T12:00Z,1\n2030-01-13T13:00Z,1", "needs a header"),
        ("time,demand".encode("utf-16"), "not UTF-8"),
        ("", "is empty"),
    ],
)
def test_nothing_is_guessed(text, words):
    with pytest.raises(InputError, match=f"fc.csv.*{words}"):
        patch(text)


def test_the_options_settle_a_doubt():
    area, text = AREA | {"start": "2030-02-01T00:00Z"}, "t;demand\n01/02/2030 00:00;2.100"
    assert patch(text, area, zone=UTC, dates="dmy", decimal="comma")["demand"][0] == 2100
    assert patch(text, area, zone=UTC, dates="dmy", decimal="point")["demand"][0] == 2.1


def test_local_times_follow_the_clock_changes():
    def demand(day, *rows):
        text = "\n".join(["time;demand", *(f"{day} {row}" for row in rows)])
        return patch(text, AREA | {"start": f"{day}T00:00Z"}, zone=BERLIN)["demand"]

    assert demand("2030-10-27", "02:00;1", "02:00;2", "03:00;3") == [1, 2, 3, 40]
    assert demand("2030-03-31", "01:00;1", "02:00;", "03:00;2") == [1, 2, 30, 40]
    for rows in (["02:00;1"], ["03:00;3", "02:00;2", "02:00;1"], ["02:00;2", "02:00;1", "01:00;0"]):
        with pytest.raises(InputError, match="comes twice"):
            demand("2030-10-27", *rows)
    with pytest.raises(InputError, match="does not exist"):
        demand("2030-03-31", "02:00;1")


def test_an_hourly_forecast_is_not_taken_for_first_quarters():
    area = AREA | {"time_periods": 8, "demand": 0, "renewable_generators": {}}
    text = "time,demand\n2030-01-13T11:00Z,1\n2030-01-13T12:00Z,2"
    with pytest.raises(InputError, match="--row-minutes 60 or --row-minutes 15"):
        patch(text, area, 15)
    assert patch(text, area, 15, row_minutes=60)["demand"] == [1] * 4 + [2] * 4
    assert patch(text, area, 15, row_minutes=15)["demand"] == [1, 0, 0, 0, 2, 0, 0, 0]


def test_a_forecast_can_add_periods_and_series():
    found = patch("time,demand,w.1,coal.available_mw\n2030-01-13T15:00Z,50,6,70")
    assert (found["time_periods"], found["demand"]) == (5, [10, 20, 30, 40, 50])
    assert found["thermal_generators"] == {"coal": {"available_mw": [None] * 4 + [70]}}
    assert found["renewable_generators"] == {
        "w.1": {"power_output_minimum": [0] * 5, "power_output_maximum": [5, 5, 5, 5, 6]},
        "w2": {"power_output_minimum": [0] * 5},
    }


def test_a_file_without_a_start_takes_periods_only():
    area = merge_patch(AREA, {"start": None})
    assert patch("period,reserves\n2,9", area) == {"reserves": [1, 1, 9, 1]}
    with pytest.raises(InputError, match="give that a start"):
        patch("time,reserves\n2030-01-13T12:00Z,9", area)


def test_a_pypsa_file_is_revised_in_its_own_terms():
    loads, gas = {"town": {"p_set": [1, 2, 3, 4, 5]}}, {"gas": {"marginal_cost": 50}}
    area = {"solver": "pypsa", "start": START, "loads": loads, "generators": gas}
    found = patch("time,town,gas.marginal_cost\n2030-01-13T12:00Z,9,80", area)
    assert found["loads"] == {"town": {"p_set": [1, 9, 3, 4, 5]}}
    assert found["generators"] == {"gas": {"marginal_cost": [50, 80, 50, 50, 50]}}


def test_every_series_of_a_file_can_be_named_and_keeps_its_numbers(tmp_path):
    features = "--storage", "--contingencies", "--networks", "all"
    tieline("generate", tmp_path / "s", "--areas", 2, "--ties", 1, "--generators", 20, *features)
    document = json.loads(next(tmp_path.glob("s/areas/*")).read_text())
    named = {".".join(path): value for path, value in series_of(document).items()}
    for field, series in all_series(AreaFile.over(document, 48)):
        assert (series == named[field]).all(), field


def test_a_twins_own_list_grows_with_the_file():
    area = AREA | {"twin": {"thermal_generators": {"coal": {"cost_factor": [2] * 4}}}}
    column = "twin.thermal_generators.coal.cost_factor"
    with pytest.raises(InputError, match=f"{column}: has no number"):
        patch("time,demand\n2030-01-13T15:00Z,7", area)
    twin = patch(f"time,demand,{column}\n2030-01-13T15:00Z,7,3", area)["twin"]
    assert twin == {"thermal_generators": {"coal": {"cost_factor": [2, 2, 2, 2, 3]}}}
    assert "twin" not in patch("time,coal.cost_factor\n2030-01-13T14:00Z,3", area)


def test_so_does_a_twin_beside_an_own_format():
    twin = {"time_periods": 4, "demand": [1] * 4}
    area = {"solver": "program", "start": START, "load": [1] * 4, "twin": twin}
    twin = patch("time,load,twin.demand\n2030-01-13T15:00Z,7,7", area)["twin"]
    assert twin == {"time_periods": 5, "demand": [1, 1, 1, 1, 7]}
