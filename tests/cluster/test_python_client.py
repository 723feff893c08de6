"""The day's work, on twin clusters: one gets commands and CSV, and the other Python and pandas.

The study is that of test_benefit.py, with periods of six hours.
"""

import io
import json
import re
from datetime import UTC, date, datetime, time, timedelta

import numpy as np
import pandas as pd
import pytest
from tieline import BadRequestError, Client

from tests.cluster.rig import DEADLINE_S, Rig, tieline, write_json
from tests.cluster.test_benefit import DAYS, TIE_MW, pglib_south, write_study

pytestmark = [pytest.mark.xdist_group("python client"), pytest.mark.in_order]

START = datetime.fromisoformat(DAYS[0])
PERIOD = timedelta(hours=6)
TIMES = pd.date_range(START, periods=2, freq=PERIOD)


@pytest.fixture(scope="module")
def twins(tmp_path_factory):
    rigs = [Rig(tmp_path_factory.mktemp(name), 1, "--replicas", 1) for name in ("cli", "python")]
    for rig in rigs:
        write_study(rig.study, pglib_south)
        for path in rig.study.glob("areas/*.json"):
            write_json(path, json.loads(path.read_text()) | {"start": DAYS[0]})
    with rigs[0].running(), rigs[1].running():
        yield rigs


@pytest.fixture
def command(twins):
    def give(*arguments, table=""):
        if table:
            (path := twins[0].new_result().with_suffix(".csv")).write_text(table)
            arguments = (*arguments, path)
        return twins[0](*arguments, "--json").json()

    return give


@pytest.fixture
def client(twins):
    return Client(twins[1].folder)


@pytest.mark.parametrize(
    "odd",
    [
        {"start": START.replace(tzinfo=None)},
        {"start": START.date()},
        {"key": 1},
        {"from_period": 2.0},
        {"deadline": "2m"},
    ],
)
def test_a_run_names_an_argument_of_the_wrong_kind(client, odd):
    with pytest.raises(BadRequestError, match=f"{next(iter(odd))}: must be"):
        client.run(what_if=True, **odd)


@pytest.fixture
def same_files(twins, client):
    """Returns them, by their paths."""

    def compare():
        one, other = (rig.new_result() for rig in twins)
        facts = twins[0]("files", "--out", one, "--json").json()
        found = client.files(other)
        assert (sorted(found.contents), found.revisions) == (facts["files"], facts["revisions"])
        for name in facts["files"]:
            assert (one / name).read_bytes() == (other / name).read_bytes()
        return {name: json.loads(content) for name, content in found.contents.items()}

    return compare


def test_a_forecast_in_local_time_with_finer_rows(command, client, same_files):
    rows = {"01:00": 190.5, "04:00": 209.5, "07:00": 210, "10:00": 230}
    text = "time,demand\n" + "".join(f"2030-01-01 {at},{mw}\n" for at, mw in rows.items())
    said = command("revise", "--area", "south", "--zone", "Europe/Berlin", table=text)
    table = pd.read_csv(io.StringIO(text), index_col="time", parse_dates=True)
    loaded = client.load_forecast(table, "south", zone="Europe/Berlin")
    assert loaded.facts() == said
    assert [(each.series, each.before, each.after) for each in loaded.changes] == [
        ("demand", 6 * 200, 6 * 220)
    ]
    assert same_files()["areas/south.json"]["demand"] == [200, 220, *[200] * 6]

    said = command("revise", "--area", "south", table=text.replace(":00,", ":00+01:00,"))
    assert client.load_forecast(table.tz_localize("Europe/Berlin"), "south").facts() == said


def test_a_scenario_from_numbered_rows_with_gaps(command, client, same_files):
    text = "period,demand,base.available_mw\n2,205,\n3,,140"
    said = command("revise", "--area", "south", "--scenario", "cold", table=text)
    table = pd.read_csv(io.StringIO(text), index_col="period")
    assert client.load_forecast(table, "south", scenario="cold", skip_nan=True).facts() == said
    assert same_files()["scenarios/cold/areas/south.json"]["demand"][1:4] == [220, 205, 200]


def test_a_tenfold_demand_needs_replace_and_can_be_undone(command, client, same_files):
    table = pd.DataFrame({"demand": 0.1}, pd.date_range(START, periods=4, freq=PERIOD))
    with pytest.raises(BadRequestError, match=r"demand.*add replace=True"):
        client.load_forecast(table, "north")
    said = command("revise", "--area", "north", "--replace", table=table.to_csv())
    assert client.load_forecast(table, "north", replace=True).facts() == said
    said = command("revise", "--area", "north", "--back-to", 1)
    assert client.go_back(1, "north").facts() == said
    assert same_files()["areas/north.json"]["demand"] == 100


def test_the_ties_limits(command, client, same_files):
    said = command("revise", "--grid", table="time,link\n2030-01-01T12:00Z,60")
    loaded = client.load_limits(pd.Series([60], [START + 2 * PERIOD], name="link"))
    assert (loaded.revision, loaded.series) == (said["grid_revision"], said["series"])
    assert same_files()["grid.json"]["ties"]["link"]["limit_mw"][1:4] == [TIE_MW, 60, TIE_MW]


def test_measurements(command, client, same_files):
    text = (
        "unit,at,on,mw,since\nbase,2030-01-01T00:00Z,1,120.5,2029-12-31T00:00Z\n"
        "peaker,2030-01-01T00:00Z,0,,2029-12-31T12:00Z"
    )
    said = command("revise", "--area", "south", table=text)
    table = pd.read_csv(io.StringIO(text), index_col="unit", parse_dates=["at", "since"])
    loaded = client.load_measurements(table.astype({"on": bool}), "south")
    assert loaded.facts() == said
    assert loaded.events
    units = same_files()["areas/south.json"]["thermal_generators"]
    assert units["base"]["measured"]["mw"] == 120.5


def test_outages(command, client, same_files):
    command("outage", "peaker", "--area", "south", "--from", DAYS[1], "--until", 6)
    (booked,) = client.record_outage("peaker", "south", since=TIMES[0] + 4 * PERIOD, until=6)
    assert (booked.since, booked.until) == (START + 4 * PERIOD, START + 6 * PERIOD)
    command("outage", "link", "--from", 7)
    (open_ended,) = client.record_outage("link", since=np.int64(7))
    assert (open_ended.name, open_ended.area, open_ended.until) == ("link", None, None)
    assert client.outages() == [booked, open_ended]
    assert client.outages("north") == []
    same_files()

    command("outage", "peaker", "--area", "south", "--over", "--from", DAYS[1])
    assert client.end_outage("peaker", "south", since=booked.since) == []
    same_files()


def test_both_then_reach_the_same_schedule_and_benefit(command, client):
    command("run", "--deadline", DEADLINE_S)
    flows = client.run().flows
    by_hand = [TIE_MW, TIE_MW, 60, *[TIE_MW] * 4, 0]
    assert [*flows["link"]] == pytest.approx(by_hand, abs=0.5)
    assert command("schedule")["flows"]["link"] == pytest.approx(by_hand, abs=0.5)

    baseline = pd.DataFrame({"link": 50}, flows.index[:4])
    over_a_day = "report", "--area", "north", "--from", DAYS[0], "--to", DAYS[1]
    said = command(*over_a_day, "--baseline", table=baseline.to_csv())
    found = client.benefit(flows.index[0], flows.index[4], "north", baseline=baseline)
    assert found.totals["extra_export_mwh"] == pytest.approx(6 * (30 + 30 + 10 + 30), abs=1)
    assert found.totals == pytest.approx({name: said[name] for name in found.totals}, abs=1)


def test_an_outage_that_was_dated_by_the_clock_can_be_named(client):
    since = START + timedelta(days=5, microseconds=123_456)
    for name, area in ("link", None), ("peaker", "south"):
        before = client.outages()
        client.record_outage(name, area, since=since, until=since + PERIOD)
        client.end_outage(name, area, since=since)
        assert client.outages() == before


def test_the_timetable(command, client, twins):
    assert not client.timetable().is_set
    options = "--day-ahead", "12:00", "--zone", "Europe/Berlin", "--every", "6h"
    said = command("timetable", *options, "--allow-hold", "--good-enough-gap", "1%")
    found = client.set_timetable(
        day_ahead=time(12),
        zone="Europe/Berlin",
        every=PERIOD,
        allow_hold=True,
        good_enough_gap="1%",
    )
    assert twins[1]("timetable", "--json").json()["timetable"] == said["timetable"]
    assert (found.day_ahead, found.zone, found.every) == (time(12), "Europe/Berlin", PERIOD)
    assert (found.takes, found.good_enough_gap) == (timedelta(minutes=15), "1%")
    assert found.next.opens == datetime.fromisoformat(said["next"]["opens"])
    assert client.timetable(date(2030, 1, 1)).slots == []
    command("timetable", "--stop")
    assert not client.stop_timetable().is_set
    assert twins[1]("timetable", "--json").json()["timetable"] is None


def test_a_wider_limit_is_an_obstacle_in_both_and_needs_a_dispatcher(twins):
    dispatcher, north = (
        Client(twins[1].folder / "credentials" / party) for party in ("coordination", "areas/north")
    )
    wider = pd.DataFrame({"link": 2 * TIE_MW}, TIMES + 2 * PERIOD)
    with pytest.raises(BadRequestError):
        north.load_limits(wider)
    with pytest.raises(BadRequestError, match="a dispatcher records"):
        north.record_outage("link")
    assert north.status().obstacles == []
    dispatcher.load_limits(wider)
    said = tieline("status", "--dir", north.access.folder, "--json").json(4)
    found = north.status()
    assert (found.obstacles, found.series_ends) == (said["obstacles"], said["series_ends"])
    assert "link" in found.obstacles[0]


def forecast(columns, index=TIMES, **options):
    return lambda client: client.load_forecast(pd.DataFrame(columns, index), "south", **options)


def measured(**columns):
    usual = {"unit": ["base"], "at": [START], "on": [True], "mw": [100], "since": [START]}
    return lambda client: client.load_measurements(pd.DataFrame(usual | columns), "south")


BAD = [
    (forecast({"demand": [200, np.nan]}), "row 2030-01-01 06:00:00+00:00, demand: is NaN"),
    (forecast({"demand": [200, np.inf]}), "demand: inf is not a finite number"),
    (forecast({"demand": [True, False]}), "demand: True is not a"),
    (forecast({"demand": ["200", "210"]}), "demand: '200' is not a"),
    (forecast({"demand": TIMES}), "demand: Timestamp("),
    (forecast({"demnad": 200}), "column demnad: is not a series of the area's file: did you mean"),
    (forecast({"base.available_mw": -1}), "base.available_mw"),
    (forecast({"demand": 200}, TIMES.tz_localize(None)), 'as in zone="Europe/Berlin"'),
    (forecast({"demand": 200}, TIMES[[0, 0]]), "is for a time that row 2030-01-01 00:00:00+00:00"),
    (forecast({"demand": 200}, TIMES.insert(1, pd.NaT)), "index: NaT is not a time"),
    (forecast({"demand": 200}, TIMES.astype(str)), "index: must have times"),
    (forecast({"demand": 200}, range(2)), "index: must have times"),
    (forecast({"demand": 200}, TIMES - PERIOD), "row 2029-12-31 18:00:00+00:00"),
    (forecast({"demand": 200}, pd.Index([1, 2], name="period")), "count_from=0 or count_from=1"),
    (forecast({"demand": 200}, TIMES[:0]), "has no rows"),
    (forecast({"demand": 200}, zone="Mars/Olympus"), "zone: 'Mars/Olympus'"),
    (forecast({"demand": 200}, row_minutes=True), "row_minutes: "),
    (forecast({"demand": 200}, replace="no"), "replace: "),
    (forecast({"demand": 200}, scenario=None), "scenario: "),
    (lambda c: c.load_forecast({"demand": [1]}, "south"), "table: must be a pandas"),
    (lambda c: c.load_forecast(pd.Series(200, TIMES), "south"), "needs a name"),
    (lambda c: c.load_forecast(pd.Series(200, TIMES, name="demand")), "area: must be one of"),
    (lambda c: c.load_limits(pd.DataFrame({"lnik": 60}, TIMES)), "column lnik"),
    (lambda c: c.load_limits(pd.DataFrame({"link": -90}, TIMES)), "ties.link.limit_mw"),
    (measured(unit=["bsae"]), "'bsae' names no thermal unit"),
    (measured(mw=[np.nan]), "base.measured.mw: is missing"),
    (measured(mw=[True]), "row base, mw: True is not a"),
    (measured(mw=[900]), "base.measured.mw: is 900"),
    (measured(on=[2]), "row base, on: "),
    (measured(at=[START.replace(tzinfo=None)]), "row base, at: "),
    (measured(at=[pd.NaT], on=[None], mw=[None], since=[None]), "row base, at: is missing"),
    (measured(power=[1]), "column power"),
    (lambda c: c.record_outage("peeker", "south"), "did you mean 'peaker'"),
    (lambda c: c.record_outage(None), "name: "),
    (lambda c: c.record_outage("link", since=datetime(2030, 1, 1)), "since: "),
    (lambda c: c.record_outage("link", since=True), "since: "),
    (lambda c: c.record_outage("link", since=-1), "since: "),
    (lambda c: c.record_outage("link", since=pd.NaT), "since: "),
    (lambda c: c.record_outage("link", until=datetime(1, 1, 1, tzinfo=UTC)), "until: "),
    (lambda c: c.record_outage("link", since=3, until=2), "until: must be after since"),
    (lambda c: c.end_outage("hydro", "north"), "hydro: has no outage"),
    (lambda c: c.go_back(True, "south"), "revision: "),
    (lambda c: c.go_back(99, "south"), "revision"),
    (lambda c: c.set_timetable(), "day_ahead or every: "),
    (lambda c: c.set_timetable(every=15), "every: "),
    (lambda c: c.set_timetable(every=timedelta(hours=7)), "every: must"),
    (lambda c: c.set_timetable(every=PERIOD, takes=PERIOD), "takes: needs day_ahead"),
    (lambda c: c.set_timetable(every=PERIOD, good_enough_gap=True), "good_enough_gap: "),
    (lambda c: c.set_timetable(day_ahead=time(12, tzinfo=UTC)), "day_ahead: "),
    (lambda c: c.timetable("tomorrow"), "day: "),
    (lambda c: c.files(version=1.5), "version: "),
    (lambda c: c.benefit(date(2030, 1, 1), START, "north"), "start: "),
]


def test_bad_input_names_its_place_and_changes_nothing(client, twins):
    def audits():
        areas = (), ("--area", "north"), ("--area", "south")
        return [twins[1]("audit", "--json", *area).json() for area in areas]

    before = audits()
    for call, words in BAD:
        with pytest.raises(BadRequestError, match=re.escape(words)) as raised:
            call(client)
        assert not re.search(r"--\w|line \d", str(raised.value))
    assert audits() == before
