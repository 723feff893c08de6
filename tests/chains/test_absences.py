"""Short chains that chance would seldom draw. The judge is the same, and checks every version."""

from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path

import pytest

from tests.chains.absence import Absence
from tests.chains.chain import Chain, Request
from tests.chains.cluster import LocalCluster
from tests.chains.system import PERIODS, Area, System, Tie, Unit, UnitState
from tests.cluster.rig import DEADLINE_S

DAYS = 3
TOMORROW = range(PERIODS, 2 * PERIODS)


@pytest.fixture
def chain(tmp_path: Path) -> Iterator[Chain]:
    """In its first version, the north's one unit serves 200 MW at home and 100 in the south."""
    coal = Unit("north", 50, 600, 600, 600, 1, 1, False, 10, 0, 0, 0, UnitState(True, 9, 300))
    gas = replace(coal, area="south", price=50)
    areas = {name: Area((200,) * DAYS * PERIODS, 0, True) for name in ("north", "south")}
    ties = {"link": Tie(("north", "south"), -100, 100, 20, 100)}
    system = System(True, areas, {"north-base": coal, "south-base": gas}, ties, standing_votes=True)
    chain = Chain(tmp_path, cluster := LocalCluster(tmp_path, None), system, DEADLINE_S)
    try:
        cluster.up()
        assert chain.run(Request(chain.latest))
        yield chain
    finally:
        cluster.down()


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
