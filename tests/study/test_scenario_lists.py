"""A scenario's lists need not be as long as those of a dated grid."""

import json
from datetime import UTC, datetime

import pytest
from tieline.study import InputError
from tieline.study.documents import Source
from tieline.study.grid_file import parse_grid
from tieline.study.usual_values import NOTE, Note, notes_on


def patched(t_mw, u_mw, *, usual_mw=None):
    """The grid has a list for tie t, and the scenario one for u."""
    tie = {"from": "a", "to": "b", "limit_mw": 100}
    ties = {"t": tie | {"limit_mw": t_mw}, "u": tie}
    grid = {"start": "2040-01-01T00:00Z", "periods": 2, "areas": ["a", "b"], "ties": ties}
    if usual_mw:
        grid[NOTE] = notes_on(grid, {("ties", "t", "limit_mw"): Note(usual_mw)})
    patch = {"ties": {"u": {"limit_mw": u_mw}}}
    read = parse_grid(*(Source("grid.json", json.dumps(each).encode()) for each in (grid, patch)))
    return read, read.patch_message(patch)


def hour(number):
    return datetime(2040, 1, 1, number, tzinfo=UTC)


@pytest.mark.parametrize(("t_mw", "u_mw"), [([1, 2, 3, 4], [5, 6, 7]), ([1, 2, 3], [5, 6, 7, 8])])
def test_it_runs_as_far_as_all_lists_reach_and_is_loaded_whole(t_mw, u_mw):
    grid, message = patched(t_mw, u_mw)
    ties = grid.at(hour(1)).ties
    assert (ties["t"].limit_mw.tolist(), ties["u"].limit_mw.tolist()) == ([2, 3], [6, 7])
    assert message.ties[0].tie.limit_mw == u_mw
    with pytest.raises(InputError):
        grid.at(hour(2))


def test_a_list_with_a_usual_value_does_not_end():
    ties = patched([1, 2, 3], [5, 6, 7, 8], usual_mw=9)[0].at(hour(2)).ties
    assert (ties["t"].limit_mw.tolist(), ties["u"].limit_mw.tolist()) == ([3, 9], [7, 8])
