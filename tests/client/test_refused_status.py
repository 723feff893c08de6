"""The exit status of a run that was accepted, and then refused."""

from typing import Any
from unittest.mock import Mock

import pytest
from tieline.cli.runs import _collect
from tieline.v1.coordinator_pb2 import Run


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="known issue B73: it exits 2")
def test_a_run_that_is_refused_for_an_unusable_file_exits_3() -> None:
    access: Any = Mock(areas=[])
    run = Run(outcome=Run.OUTCOME_REFUSED, refusal=Run.REFUSAL_BAD_INPUT)
    assert int(_collect(access, run, None)[0]) == 3
