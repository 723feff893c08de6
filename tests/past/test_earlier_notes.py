"""Plans whose release kept notes of what it had counted. Their gateway may have dropped that."""

import json

import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.study import InputError, parse_area
from tieline.study.times import unix_ms

from tests.adapter.price_taker import HOUR_MS, PERIODS, brief_of, by_built_in_solver, inputs
from tests.adapter.test_measured_units import at_full_output, coal_mw, pglib_uc, pypsa, time, unit
from tests.known_issues import known_issue

STOPPED = {"on": False, "periods": 0, "mw": 0, "reserve_mw": 0}


def version(write, events, base, first, hour=0, outages=None):
    return by_built_in_solver(inputs(write(events, outages or {}), base, first, hour, 500), 50)


def with_notes(plan, table, name, notes):
    document = json.loads(plan.to_json())
    del document["initial"]["x-past"]
    account = document["initial"][table][name]
    account.pop("measured_at", None)
    account |= notes
    return Plan.from_json("a", PERIODS, json.dumps(document).encode())


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
@pytest.mark.parametrize(
    ("recorded", "of_scenario", "right_mw"),
    [
        ([], False, [0, 0, 100]),
        ([unit(2, 0, 0)], False, [0, 0, 100]),
        ([unit(2, 0, 0), unit(2, 100, 9)], False, [300, 400, 400]),
        ([unit(2, 0, 0, withdrawn=True)], False, [400, 400, 400]),
        ([], True, [400, 400, 400]),
    ],
    ids=["dropped", "kept", "corrected", "withdrawn", "a scenario's"],
)
def test_a_counted_measurement_stands_until_the_gateway_says_otherwise(
    write, recorded, of_scenario, right_mw
):
    plan = version(write, {"units": {"coal": [unit(2, 0, 0)]}}, at_full_output(write), 4)
    reading = {"period": 2, "state": STOPPED, "counted_from": 4, "of_scenario": of_scenario}
    plan = with_notes(plan, "x-units", "coal", {"reading": reading})
    events = {"units": {"coal": recorded}}
    for first, hour in (3, 0), (1, 2), (0, 3):
        plan = version(write, events, plan, first, hour)
        assert coal_mw(plan)[first:][:3] == right_mw


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
def test_a_counted_trip_stands_although_its_release_deleted_it_on_the_repair(write):
    trip = {"coal": {"from": 3, "x-actual_from": 3}}
    plan = version(write, {}, at_full_output(write), 4, outages=trip)
    plan = with_notes(plan, "x-units", "coal", {"out": {"3": 4}})
    assert coal_mw(version(write, {}, plan, 4))[4:] == [0, 0, 100, 200]
    taken_back = {"taken_back": {"coal": [{"from": time(3), "until": time(4)}]}}
    assert coal_mw(version(write, taken_back, plan, 4))[4:] == [400] * 4


def test_a_counted_trip_can_be_taken_back_without_times():
    def untimed(base, first, events, outages):
        file = pglib_uc(events, outages) | {"time_periods": PERIODS}
        del file["start"]
        return by_built_in_solver(inputs(file, base, first, limit_mw=500), 50)

    plan = untimed(untimed(None, 0, {}, {}), 4, {}, {"coal": {"from": 3, "x-actual_from": 3}})
    plan = with_notes(plan, "x-units", "coal", {"out": {"3": 4}})
    assert coal_mw(untimed(plan, 4, {}, {}))[4:] == [0, 0, 100, 200]
    taken_back = {"taken_back": {"coal": [{"from": 3, "until": 4}]}}
    assert coal_mw(untimed(plan, 4, taken_back, {}))[4:] == [400] * 4


@pytest.mark.parametrize(("is_withdrawn", "right_mwh"), [(False, 1000 - 30), (True, 5000 - 60)])
def test_a_stores_measurement_from_before_a_roll_can_still_be_withdrawn(is_withdrawn, right_mwh):
    """The lake gives 15 MWh an hour more than flows in."""
    level = {"measured": {"at": time(2), "level_mwh": 1000}}
    plan = version(pglib_uc, {"stores": {"lake": [level]}}, at_full_output(pglib_uc), 0, 4)
    notes = {
        "readings": [{"period": -2, "level_mwh": 1000, "counted_from": 0}],
        "earlier_changes_mwh": [-15] * 4,
        "earlier_levels_mwh": [4985, 4970, 4955, 4940],
        "earlier_busy": [-4, -3, -2, -1],
        "planned": {"period": -4, "level_mwh": 5000},
    }
    events = {"stores": {"lake": [level | {"withdrawn": True}] * is_withdrawn}}
    given = inputs(pglib_uc(events, {}), with_notes(plan, "x-accounts", "lake", notes), 0, 4)
    assert given.file.storage["lake"].initial_mwh == pytest.approx(right_mwh)


@pytest.mark.parametrize("write", [pglib_uc, pypsa])
def test_a_stores_counted_outage_stands_too(write):
    """It was out in periods 1 and 2, and so has more than was planned."""
    out = {"lake": {"from": 1, "x-actual_from": 1, "until": 3}}
    plan = version(write, {}, at_full_output(write), 3, outages=out)
    [(name, account)] = plan.initial.accounts.items()
    idled = {period: {"change_mwh": 5, "counted_from": 3} for period in "12"}
    plan = version(write, {}, with_notes(plan, "x-accounts", name, {"idled": idled}), 3)
    assert plan.initial.accounts[name].openings_mwh == account.openings_mwh != {}


ROLLED = {"earlier_changes_mwh": [-15] * 4}


def test_an_outage_from_before_a_roll_has_its_counted_inflow_and_can_be_taken_back():
    out = {"lake": {"from": time(1), "x-actual_from": time(1), "until": time(2)}}
    notes = ROLLED | {
        "earlier_levels_mwh": [4985, 4970, 4955, 4940],
        "idled": {"-3": {"change_mwh": 9, "counted_from": 0}},
        "planned": {"period": -4, "level_mwh": 5000},
    }
    plan = version(pglib_uc, {}, at_full_output(pglib_uc), 0, 4, out)
    plan = version(pglib_uc, {}, with_notes(plan, "x-accounts", "lake", notes), 0, 4, out)
    assert plan.initial.storage["lake"] == pytest.approx(4940 + 15 + 9)
    assert version(pglib_uc, {}, plan, 0, 4).initial.storage["lake"] == pytest.approx(4940)


def withdrawn_after_the_first_accounts():
    level = {"measured": {"at": time(2), "level_mwh": 1000}}
    events = {"stores": {"lake": [level]}}
    plan = version(pglib_uc, events, at_full_output(pglib_uc), 0, 4)
    notes = ROLLED | {"readings": [{"period": -2, "level_mwh": 1000, "counted_from": 0}]}
    plan = version(pglib_uc, events, with_notes(plan, "x-accounts", "lake", notes), 0, 4)
    assert plan.initial.storage["lake"] == pytest.approx(1000 - 30)
    return pglib_uc({"stores": {"lake": [level | {"withdrawn": True}]}}, {}), plan


def test_a_level_that_the_first_accounts_did_not_keep_must_be_measured():
    file, plan = withdrawn_after_the_first_accounts()
    with pytest.raises(InputError, match=r"storage\.lake\.measured: must give a recent level"):
        inputs(file, plan, 0, 4)


@known_issue(
    "known issue H2760: If a store's measurement that release 01ec76e4 counted in a roll is "
    "withdrawn after the upgrade, runs are refused until the store is measured again."
)
def test_a_level_that_the_first_accounts_did_not_keep_is_the_planned_one():
    file, plan = withdrawn_after_the_first_accounts()
    try:
        level_mwh = inputs(file, plan, 0, 4).file.storage["lake"].initial_mwh
    except InputError as error:
        pytest.fail(str(error))
    assert level_mwh == pytest.approx(5000 - 60)


@pytest.mark.parametrize(("passed", "is_valid"), [(2, True), (0, False)])
def test_a_lapse_that_an_earlier_release_planned_is_checked_by_its_rules(passed, is_valid):
    """The lake was found to have lost 1,000 MWh, which flowed in again to serve those hours."""
    plan = at_full_output(pglib_uc)
    document = json.loads(plan.to_json())
    document["initial"]["x-accounts"]["lake"]["openings_mwh"] = {"0": 4000}
    until_ms = unix_ms(plan.start) + passed * HOUR_MS
    document["initial"]["x-unplanned_until_unix_ms"] = until_ms
    made = Plan.from_json("a", PERIODS, json.dumps(document).encode())
    brief = brief_of(0, 0, 500)
    file = parse_area("a", brief, json.dumps(pglib_uc({}, {})).encode())
    assert validate(AreaInputs.over_horizon("a", file, brief, made=made), made).valid == is_valid
    assert not inputs(pglib_uc({}, {}), made, 0, 0, 500).initial.unplanned_until_unix_ms
