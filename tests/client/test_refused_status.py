"""The exit status of a run that was accepted, and then refused."""

from typing import Any
from unittest.mock import Mock

import pytest
from tieline.cli.runs import _collect
from tieline.v1.coordinator_pb2 import Run


@pytest.mark.parametrize(
    ("refusal", "status"), [(Run.REFUSAL_BAD_INPUT, 2), (Run.REFUSAL_DEADLINE, 3)]
)
def test_a_refusal_exits_3_unless_a_file_is_unusable(
    refusal: Run.Refusal.ValueType, status: int
) -> None:
    access: Any = Mock(areas=[])
    run = Run(outcome=Run.OUTCOME_REFUSED, refusal=refusal)
    assert int(_collect(access, run, None)[0]) == status
