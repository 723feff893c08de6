"""What an area that keeps its units shows of targets that it cannot meet."""

import pytest
from tieline.area.engines.builtin_engine import BuiltinEngine
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.tasks.answers import Tasks
from tieline.v1.border_pb2 import ConfirmTask, FixTask, Task, Terms
from tieline.v1.worker_pb2 import Job

from tests.area.handmade import PERIODS, RUNNING, inputs


def test_an_area_misses_its_targets_by_far_rather_than_overload_a_line_by_a_little() -> None:
    """The unit sends 51% of its output over the direct line, and the tie 49% of an import. So of
    the 100 MW of demand, 10 MW must be imported to keep that line to 50.8 MW."""
    lines = {
        "direct": {"from": "unit", "to": "load", "reactance": 0.49, "limit_mw": 50.8},
        "short": {"from": "unit", "to": "tie", "reactance": 0.02, "limit_mw": 500},
        "long": {"from": "tie", "to": "load", "reactance": 0.49, "limit_mw": 500},
    }
    network = {
        "load_share": {"unit": 0, "tie": 0, "load": 1},
        "lines": lines,
        "generator_bus": {"g": "unit"},
        "tie_bus": {"ba": "tie"},
    }
    area = inputs(RUNNING, demand=100, network=network)
    tasks = Tasks(area, BuiltinEngine(area, "default", DEFAULT_SETTINGS), b"")
    zeros, ones = [0] * PERIODS, [1] * PERIODS
    terms = Terms(targets_mw=zeros, multipliers=zeros, tie_weights=ones, net_weights=ones)
    fixed = tasks.do(Job(task=Task(fix=FixTask(terms=terms, share=1), typical_price=10)))
    task = ConfirmTask(
        targets_mw=zeros, multipliers=zeros, premiums=[2500] * PERIODS, keep_units=True
    )

    answer = tasks.do(Job(task=Task(confirm=task, typical_price=10), state=fixed.state)).answer

    assert not any(answer.shortfall)
    assert answer.exports_mw == pytest.approx([-10] * PERIODS, abs=0.01)
