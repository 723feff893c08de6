"""A store's measurement counts exactly once, in every run."""

import json
from dataclasses import replace
from random import Random

import numpy as np
import pytest
from tieline.area.model.inputs import AreaInputs
from tieline.study import InputError, parse_area
from tieline.v1.worker_pb2 import GetInputsResponse

from tests.area.model.test_stores import AREA, PERIODS, PRICES, STORE, inputs, planned, time

# This one gives 20 MW in every period, and the next is too dear to give any.
LAKE = {"charge_mw": 0, "capacity_mwh": 1000, "initial_mwh": 500, "final_mwh": 0}
IDLE = LAKE | {"cost_per_mwh": 99}


def measured(hour, level_mwh):
    return {"measured": {"at": time(hour), "level_mwh": level_mwh}}


def version(store, base=None, first=0, hour=0, **area):
    return planned(inputs(store, base, first, hour, **area), prices=PRICES[first:])


def recorded(*measurements):
    """What a gateway adds to a run's copy of the file."""
    return {"x-events": {"stores": {"s": [measured(*each) for each in measurements]}}}


def opening_mwh(store, base, first=0, hour=0, **area):
    return inputs(store, base, first, hour, **area).file.storage["s"].initial_mwh


def test_a_roll_that_keeps_periods_counts_what_was_measured_in_those_that_it_drops():
    rolled = version(IDLE | measured(1, 100), version(IDLE), first=1, hour=3)
    assert rolled.storage["s"].level_mwh.tolist() == [500] + [100] * 5
    for first in range(3):
        assert opening_mwh(IDLE, rolled, first, hour=3, **recorded((1, 100))) == 100


def test_a_measurement_counts_although_it_comes_after_the_roll_that_dropped_its_period():
    rolled = version(LAKE, version(LAKE), hour=3)
    assert opening_mwh(LAKE | measured(2, 100), rolled, 1, hour=3) == 100 - 2 * 20


def test_a_later_file_neither_loses_a_measurement_nor_brings_back_an_older_one():
    plan = version(IDLE | measured(2, 100), version(IDLE), first=2)
    events = recorded((2, 100))
    assert opening_mwh(IDLE, plan, 2, **events) == opening_mwh(IDLE, plan, hour=2, **events) == 100
    assert opening_mwh(IDLE | measured(1, 300), plan, 3, **recorded((2, 100), (1, 300))) == 100


def test_a_measurement_outlasts_a_run_from_an_earlier_period():
    plan = version(IDLE, version(IDLE | measured(3, 100), version(IDLE), first=3), first=1)
    assert plan.storage["s"].level_mwh.tolist() == [500] * PERIODS
    assert opening_mwh(IDLE, plan, 4, **recorded((3, 100))) == 100


def test_a_measurement_outlasts_the_stores_absence():
    plan = version(IDLE | measured(1, 100), version(IDLE), first=1)
    events = recorded((1, 100))
    for first in (1, 3):
        plan = version(None, plan, first, storage={}, **events)
        assert (
            opening_mwh(IDLE, plan, 4, **events) == opening_mwh(IDLE, plan, 1, 4, **events) == 100
        )


def test_a_mistyped_measurement_can_be_put_right():
    plan = version(LAKE | measured(1, 30), version(LAKE), first=4)
    assert opening_mwh(LAKE | measured(1, 300), plan, 4) == 300 - 3 * 20


def test_measuring_the_planned_level_changes_nothing_whatever_the_file_says_of_past_inflow():
    plan = version(LAKE)
    assert opening_mwh(LAKE | measured(1, 480) | {"inflow_mw": 150}, plan, 4) == 420


def test_a_withdrawn_measurement_is_undone_although_kept_periods_follow_from_it():
    plan = version(LAKE | measured(1, 300), version(LAKE), first=2)
    rolled = version(LAKE, plan, hour=3)
    events = {"x-events": {"stores": {"s": [measured(1, 300) | {"withdrawn": True}]}}}
    for base, first, hour in (plan, 2, 0), (plan, 4, 0), (plan, 1, 3), (rolled, 1, 3):
        given = inputs(LAKE, base, first, hour, **events)
        assert given.file.storage["s"].initial_mwh == 500 - 20 * (hour + first)
    undone = version(LAKE, plan, 4, **events)
    assert inputs(LAKE, undone, 3, 0, **events).file.storage["s"].initial_mwh == 500 - 3 * 20


@pytest.mark.parametrize(("first", "hour"), [(3, 0), (1, 3)])
def test_a_store_has_not_given_what_was_planned_in_its_outage(first, hour):
    river, out = LAKE | {"inflow_mw": 5}, {"outages": {"s": {"from": time(1), "until": time(3)}}}
    plan = version(river | {"final_mwh": 410})
    right_mwh = 500 - 15 * (hour + first) + 2 * 20
    for base in plan, version(river | {"final_mwh": 410 - 15 * hour}, plan, hour=hour):
        given = inputs(river, base, first, hour, **out)
        assert given.file.storage["s"].initial_mwh == pytest.approx(right_mwh)
    counted = version(river | {"final_mwh": right_mwh - 15 * (6 - first)}, plan, first, hour, **out)
    assert opening_mwh(river, counted, first + 1, hour, **out) == pytest.approx(right_mwh - 15)
    taken_back_mwh = opening_mwh(river, counted, first + 1, hour)
    assert taken_back_mwh == pytest.approx(500 - 15 * (hour + first + 1))


def test_an_outages_inflow_stays_counted_by_a_file_that_begins_later():
    river = LAKE | {"inflow_mw": [5] * 23 + [6], "final_mwh": 410}
    out = {"outages": {"s": {"from": time(1), "until": time(3)}}}
    file = (
        AREA | out | {"start": time(6), "storage": {"s": STORE | river | {"inflow_mw": [9, 0] * 3}}}
    )
    brief = inputs(hour=6).brief
    given = AreaInputs.over_horizon(
        "a", parse_area("a", brief, json.dumps(file).encode()), brief, version(river)
    )
    assert given.file.storage["s"].initial_mwh == pytest.approx(410 + 2 * 20)


# With this, the lake is planned to hold 550, 600 and 650 MWh, and then 20 MWh less each hour.
FLOOD = LAKE | {"inflow_mw": [70] * 3 + [0] * 21}


@pytest.mark.parametrize(("first", "hour"), [(4, 0), (2, 2), (0, 4)])
def test_a_published_level_fits_a_store_that_has_since_shrunk_however_far_the_roll(first, hour):
    plan = version(FLOOD | {"final_mwh": 590})
    shrunk = FLOOD | measured(1, 540) | {"capacity_mwh": 530}
    assert opening_mwh(shrunk, plan, first, hour) == pytest.approx(540 + 50 + 50 - 20)


def test_what_a_full_store_could_not_take_stays_lost_when_the_measurement_has_dropped_out():
    plan = version(FLOOD | measured(1, 990), version(FLOOD | {"final_mwh": 590}), first=3)
    assert plan.storage["s"].level_mwh[3] == pytest.approx(1000 - 20)
    for hour, final_mwh in (6, 820), (9, 760), (12, 700):
        plan = version(FLOOD | {"final_mwh": final_mwh}, plan, hour=hour, **recorded((1, 990)))
    given = inputs(FLOOD, plan, 1, 12, outages={"s": {"from": time(8), "until": time(9)}})
    assert given.file.storage["s"].initial_mwh == pytest.approx(1000 - 10 * 20 + 20)


def without_accounts(plan):
    return replace(plan, initial=plan.initial.model_copy(update={"accounts": {}}))


def upgraded_mwh(store, base, first, hour=0, checked=None, unstated=None):
    """The opening level, after plans that were stored without accounts. The migration has found
    that a measurement may have been counted up to period `unstated`."""
    file = AREA | {"storage": {"s": STORE | store}, "start": time(0), "time_periods": 24}
    if unstated is not None:
        stores = {"s": [{"measured": store["measured"]}] if "measured" in store else []}
        file["x-events"] = {
            "stores": stores,
            "unstated": {"stores": ["s"], "from_period": unstated},
        }
    message = GetInputsResponse(
        area="a",
        brief=inputs(store, base, first, hour).brief,
        area_json=json.dumps(file).encode(),
        base_plan_json=without_accounts(base).to_json(),
    )
    given = AreaInputs.from_message(message, stored=bool(checked), plan=checked)
    return given.file.storage["s"].initial_mwh


def test_a_stored_plan_whose_store_was_never_measured_is_continued_as_it_is():
    plan = version(LAKE | {"discharge_efficiency": 0.8})
    assert upgraded_mwh(LAKE | {"discharge_efficiency": 1}, plan, 2) == 500 - 2 * 20 / 0.8
    plan = version(LAKE | {"inflow_mw": 100, "final_mwh": 980})
    assert upgraded_mwh(LAKE | {"inflow_mw": 10}, plan, 2) == 500 + 2 * 80
    assert upgraded_mwh(LAKE | measured(1, 300), plan, 2) == 300 + 80


@pytest.mark.parametrize(("first", "hour"), [(2, 0), (4, 0), (0, 2), (1, 3)])
def test_a_stored_plan_that_may_have_counted_a_measurement_needs_the_level_once(first, hour):
    plan = version(LAKE | measured(1, 300), version(LAKE), first=2)
    for stated in LAKE, LAKE | measured(1, 300):
        with pytest.raises(InputError, match=r"storage\.s\.measured: must give a recent level"):
            upgraded_mwh(stated, plan, first, hour, unstated=2)
    now = hour + first
    for at in {now, min(now, 3)}:
        level_mwh = upgraded_mwh(
            LAKE | measured(at, 300 - 20 * (at - 1)), plan, first, hour, unstated=2
        )
        assert level_mwh == 300 - 20 * (now - 1)


def test_a_measurement_from_before_a_stored_roll_cannot_be_followed_and_says_so():
    rolled = version(LAKE, version(LAKE), hour=3)
    with pytest.raises(InputError, match="must give a recent level"):
        upgraded_mwh(LAKE | measured(2, 300), rolled, 1, 3)
    assert upgraded_mwh(LAKE | measured(3, 280), rolled, 1, 3) == 300 - 2 * 20


@pytest.mark.parametrize("first", [2, 4])
def test_a_stored_version_is_read_back_as_it_was_made(first):
    earlier = version(LAKE)
    plan = version(store := LAKE | measured(1, 300), earlier, first=2)
    base, made = (earlier, plan) if first == 2 else (plan, version(store, plan, first))
    assert upgraded_mwh(store, base, first, checked=without_accounts(made)) == 300 - 20 * (
        first - 1
    )


@pytest.mark.parametrize("seed", range(20))
def test_the_energy_balances_over_a_chain_of_versions(seed):
    """The right level is the latest measurement, and the powers that were in force since."""
    rng, store = Random(seed), {"capacity_mwh": 9000, "initial_mwh": 4000, "final_mwh": 0}
    plan, hour, now, latest, net_mwh = None, 0, 0, (0, 4000), np.zeros(24)
    stated: list[tuple[int, int]] = []
    while now < 16:
        if plan and rng.random() < 0.4:
            latest = rng.randint(max(latest[0], hour - PERIODS), now), rng.randint(1000, 8000)
            stated.append(latest)
            given = inputs(store, plan, now - hour, hour, **recorded(*stated))
        elif plan and rng.random() < 0.2:
            given = inputs(None, plan, now - hour, hour, storage={})
        else:
            own = store | measured(*latest) if rng.random() < 0.5 else store
            given = inputs(own, plan, now - hour, hour, **recorded(*stated))
        prices = np.array([rng.uniform(-50, 50) for _ in range(now, hour + PERIODS)])
        plan, net_mwh[now:] = planned(given, prices=prices), 0
        if given.file.storage:
            done, end = plan.storage["s"], hour + PERIODS
            net_mwh[now:end] = -done.output_mw[now - hour :]
            right_mwh = latest[1] + net_mwh[latest[0] : end].cumsum()
            assert done.level_mwh[now - hour :] == pytest.approx(right_mwh[now - end :])
        now += rng.randint(0, min(3, hour + PERIODS - now))
        if now == hour + PERIODS or rng.random() < 0.5:
            hour = rng.randint(max(hour, now - PERIODS + 1), now)


def test_a_store_keeps_its_last_level_through_a_gap_between_horizons():
    first, hour = version(LAKE), PERIODS + 2
    assert opening_mwh(LAKE, version(LAKE, first, hour=hour), hour=hour) == 500 - 6 * 20
    assert opening_mwh(LAKE | measured(4, 100), first, hour=hour) == 100 - 2 * 20
    assert opening_mwh(LAKE | measured(7, 100), first, hour=hour) == 100


def test_the_level_that_a_restored_area_has_stated_stays_counted():
    def restored(base, *measurements):
        brief = inputs(hour=3).brief
        brief.rolled = True
        area = AREA | {"start": time(0), "time_periods": 24, "storage": {"s": STORE | IDLE}}
        file = parse_area("a", brief, json.dumps(area | recorded(*measurements)).encode())
        return planned(AreaInputs.over_horizon("a", file, brief, base))

    plan = restored(restored(None, (3, 7)), (3, 7), (2, 9))
    assert plan.storage["s"].level_mwh.tolist() == [7] * PERIODS


@pytest.mark.parametrize(
    ("entries", "right_mwh"),
    [
        ([measured(2, 100), measured(1, 300)], 100),
        ([measured(2, 100), measured(2, 300)], 300),
        ([measured(1, 300), measured(5, 100)], 300),
        ([measured(1, 300), measured(2, 100) | {"withdrawn": True}], 300),
        ([{"measured": {"at": 2, "level_mwh": 100}, "after_version": 1}], 500),
        ([{"measured": {"at": 1, "level_mwh": 100}, "counted_from": time(1)}, measured(1, 3)], 100),
    ],
    ids=["later", "corrected", "not yet", "withdrawn", "of a day without times", "by period"],
)
def test_the_latest_of_the_gateways_record_counts_in_place_of_the_files_own(entries, right_mwh):
    record = {"x-events": {"stores": {"s": entries}}}
    given = inputs(IDLE | measured(3, 7), version(IDLE), 3, 0, **record)
    assert given.file.storage["s"].initial_mwh == right_mwh
