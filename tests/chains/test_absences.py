"""Short chains that chance would seldom draw. The judge is the same, and checks every version."""

from dataclasses import replace

import pytest

from tests.chains.absence import Absence
from tests.chains.chain import Chain, Request
from tests.chains.conftest import DAYS
from tests.chains.system import PERIODS, Measurement, System, UnitState
from tests.known_issues import known_issue

TOMORROW = range(PERIODS, 2 * PERIODS)


def with_northern_demand(system: System, mw: float) -> System:
    return system.with_area("north", system.areas["north"].with_demand([mw] * DAYS * PERIODS))


def without_coal_tomorrow(chain: Chain) -> Absence:
    absence = Absence(chain, "north")
    with absence.changing_files(cut_off=False, adopts=False):
        chain.record_outage("north-base", TOMORROW[2:4])
    return absence


def test_a_tail_that_cannot_be_met_is_not_voted_for_again(chain: Chain) -> None:
    without_coal_tomorrow(chain)
    assert chain.run(Request(chain.latest))
    assert not Absence(chain, "north").run(PERIODS)


def test_no_area_is_held_across_a_roll_on_a_revoked_vote(chain: Chain) -> None:
    assert not without_coal_tomorrow(chain).run(PERIODS, held=True)


def test_a_vote_counts_only_for_the_periods_confirmed_on_its_files(chain: Chain) -> None:
    chain.load(with_northern_demand(chain.system, 400))
    assert chain.run(Request(chain.latest, first=2))
    assert not Absence(chain, "north").run()


def test_a_frozen_plan_has_no_prices_that_took_its_reopened_periods_as_given(chain: Chain) -> None:
    assert chain.run(Request(chain.latest, first=4))
    assert Absence(chain, "north").run(first=1)
    assert chain.counts["frozen areas without prices, in a roll by 0"] == 1


def test_a_tail_does_not_break_the_ramp_of_a_tie_that_closes(chain: Chain) -> None:
    chain.record_outage("link", TOMORROW[-1:])
    assert chain.run(Request(chain.latest, shift=PERIODS - 1))
    assert not Absence(chain, "north").run(1)


def test_no_area_is_held_on_other_ties_after_a_restore(chain: Chain) -> None:
    chain.cluster.back_up(None)
    assert chain.run(Request(chain.latest))
    absence = Absence(chain, "north")
    chain.cluster.restore(None)
    chain.load(chain.system.with_tie("link", replace(chain.system.ties["link"], loss_factor=0.1)))
    absence.end("its tie has other losses", "for other tie")
    assert not absence.run(held=True)


def test_no_run_opens_periods_in_which_an_absent_area_used_a_removed_tie(chain: Chain) -> None:
    chain.load(chain.system.with_tie("link", replace(chain.system.ties["link"], removed=True)))
    assert chain.run(Request(chain.latest, first=PERIODS - 1))
    assert not Absence(chain, "north").run()
    assert chain.counts["refused since its plan uses a tie that has been removed"] == 1


@pytest.mark.parametrize("held", [True, False])
def test_a_new_plan_covers_the_roll_that_drops_a_removed_tie(chain: Chain, held: bool) -> None:
    chain.load(chain.system.with_tie("link", replace(chain.system.ties["link"], removed=True)))
    assert chain.run(Request(chain.latest, first=2))
    absence = Absence(chain, "north")
    with absence.changing_files(cut_off=False, adopts=True):
        chain.revise("north", with_northern_demand(chain.system, 250))
    assert absence.run(PERIODS, held=held)
    assert chain.latest.published[-1].running["north-base"][0] == pytest.approx(250)


def test_an_absent_area_has_right_prices_beside_a_removed_tie(chain: Chain) -> None:
    chain.load(chain.system.with_tie("link", replace(chain.system.ties["link"], removed=True)))
    assert chain.run(Request(chain.latest, first=2))
    absence = Absence(chain, "north")
    with absence.changing_files(cut_off=True, adopts=True):
        chain.revise("north", with_northern_demand(chain.system, 250))
    assert absence.run(first=3)
    assert chain.counts["frozen areas with right prices"] == 1


@pytest.mark.parametrize(("first", "goes_on"), [(2, False), (4, True)])
def test_a_plan_is_frozen_only_where_a_measured_unit_can_follow_it(
    chain: Chain, first: int, goes_on: bool
) -> None:
    """The unit is planned at 300 MW, and ramps by 150 from the 100 at which it is measured."""
    coal = chain.system.units["north-base"]
    chain.load(chain.system.with_unit("north-base", replace(coal, ramp_mw=150)))
    chain.measure("north", {"north-base": Measurement(2, UnitState(True, 9, 100))}, as_table=False)
    assert chain.run(Request(chain.latest))
    assert Absence(chain, "north").run(first=first, held=True) == goes_on
    assert chain.counts["refused since it is measured off its plan"] == (not goes_on)


@known_issue(
    "known issue H1752: An outage can revoke a standing vote if the unit would have to stop"
    " before it, to have rested when the next horizon needs it. The next run gives another vote.",
)
def test_a_unit_stops_before_its_outage_to_have_rested_for_the_tail(chain: Chain) -> None:
    """Period 8 needs both units. After a stop in period 1 the coal has rested by then."""
    system, coal = chain.system, chain.system.units["north-base"]
    demand_mw = [450 if period == 8 else 200 for period in range(DAYS * PERIODS)]
    system = system.with_area("north", system.areas["north"].with_demand(demand_mw))
    system = system.with_unit("north-peak", replace(coal, maximum_mw=310, price=20))
    chain.load(system.with_unit("north-base", replace(coal, down_periods=7)))
    assert chain.run(Request(chain.latest))
    with Absence(chain, "north").changing_files(cut_off=False, adopts=False):
        chain.record_outage("north-base", range(2, 3))
    if chain.counts["tails that need an earlier stop (known issue H1752)"]:
        pytest.fail("the vote is revoked")
    assert not chain.counts["votes revoked"]


def test_a_held_area_does_not_rewrite_the_periods_that_a_run_keeps(chain: Chain) -> None:
    absence = Absence(chain, "north")
    with absence.changing_files(cut_off=False, adopts=False):
        chain.revise("north", with_northern_demand(chain.system, 250))
    assert not absence.run(first=3, held=True)


@pytest.mark.parametrize("adopts", [True, False])
def test_an_absent_areas_new_plan_counts_only_if_adopted(chain: Chain, adopts: bool) -> None:
    absence = Absence(chain, "north")
    with absence.changing_files(cut_off=True, adopts=adopts):
        chain.revise("north", with_northern_demand(chain.system, 250))
    assert absence.run(first=3)
    assert chain.run(Request(chain.latest, first=4))
    told, followed = (
        [round(period.running["north-base"][0]) for period in periods]
        for periods in (chain.latest.published, chain.latest.periods)
    )
    if adopts:
        assert (told, followed) == ([300] * 3 + [350] * 3, [350] * PERIODS)
    else:
        assert told == followed == [300] * 4 + [350] * 2


@pytest.mark.parametrize("shift", [0, 2])
def test_a_missed_version_that_reopens_periods_leaves_the_record(chain: Chain, shift: int) -> None:
    assert chain.run(Request(chain.latest, shift=PERIODS - 2))
    assert chain.run(Request(chain.latest, first=4))
    absence = Absence(chain, "north")
    with absence.changing_files(cut_off=False, adopts=True):
        chain.revise("north", with_northern_demand(chain.system, 250))
    assert absence.run(shift, first=2 - shift)
    assert chain.run(Request(chain.latest, first=5 - shift))
    told, followed = (
        [round(period.running["north-base"][0]) for period in periods[PERIODS - 2 :][:PERIODS]]
        for periods in (chain.latest.published, chain.latest.periods)
    )
    assert (told, followed) == ([300] * 5 + [350], [300] * 4 + [350] * 2)
