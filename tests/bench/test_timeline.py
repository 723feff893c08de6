from collections import Counter

import pytest

from bench.main_job import Job
from bench.timeline import Timeline


def four_areas():
    """A run of 12 s. Its one round begins at 1 s, and the answers take 2, 3, 4 and 9 s."""
    took = {"a": 2, "b": 3, "c": 4, "d": 9}
    calls = {area: [Job("run", "bound", 1, 1 + s, s)] for area, s in took.items()}
    use = Counter({("solver", "a"): 1, ("solver", "b"): 2, ("solver", "c"): 4, ("solver", "d"): 9})
    return Timeline({}, 0, 12, calls, use, cores=2)


def test_a_phase_says_when_half_most_and_all_had_answered():
    assert four_areas().phases() == {
        "start": [0, 0, 0, 1],
        "bound": [3, 4, 9, 9],
        "publish": [0, 0, 0, 2],
    }


def test_the_limit_is_the_busiest_area_if_cores_are_left():
    assert four_areas().limit_s() == 9


def test_the_time_outside_the_tail_is_shared_out():
    # Four areas for 7 s: 13 s in calls, 11 of them computing; 3 s idle in the round; 12 s outside.
    assert list(four_areas().shares().values()) == pytest.approx([11 / 28, 2 / 28, 3 / 28, 12 / 28])
    assert four_areas().last_areas() == [("d", 5, 3)]
