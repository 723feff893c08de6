"""The newest key, for a copy of the party's folder that knows only some of the grants."""

from itertools import combinations, product

from tieline.operations.party.succession import Granted, following, in_order

from tests.known_issues import expect, known_issue


def test_one_folders_grants_keep_their_order_whatever_its_clock_says():
    for clocks in product(range(4), repeat=4):
        grants = list[Granted]()
        for now in clocks:
            grants.append(following(grants, now))
        for size in range(1, 5):
            for known in combinations(grants, size):
                assert in_order(known) == [each.at_us for each in known]


def test_a_grant_follows_one_by_a_wrong_clock_that_it_knows_only_through_another():
    ahead = following([], 100)
    last = following([following([ahead], 1)], 2)
    assert in_order([ahead, last]) == [100, 2]


def test_a_grant_by_a_clock_that_is_behind_many_others_names_few():
    """Each name takes room in a certificate, whose chain may have 8,192 bytes."""
    grants = list[Granted]()
    for now in [*range(1000, 1150), 1]:
        grants.append(following(grants, now))
    assert len(grants[-1].after_us) <= 17
    assert in_order(grants) == [each.at_us for each in grants]


def test_the_clocks_decide_in_a_circle():
    assert in_order([Granted(1, (2,)), Granted(2, (1,))]) == [1, 2]


@known_issue("known issue S648: no known grant names the first")
def test_a_grant_follows_those_before_a_gap_in_what_its_copy_knows():
    first = following([], 10)
    third = following([first, following([first], 20)], 30)
    behind = following([third], 5)
    expect(in_order([first, third, behind])[-1] == behind.at_us)
