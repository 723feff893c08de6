"""What is said of a run's outcome."""

from unittest.mock import Mock

import pytest
from tieline import RefusedError
from tieline.area.alone import Alone, Finding
from tieline.cli import statement
from tieline.cli.outcome import report_of, summary_of
from tieline.v1.coordinator_pb2 import Run


def test_a_refusal_names_no_version_that_the_coordinator_is_unsure_of() -> None:
    run = Run(outcome=Run.OUTCOME_REFUSED, latest_version=7)
    assert report_of(run)["latest_version"] == 7
    assert "version 7 is in force" in summary_of(run)

    run.latest_version_unconfirmed = True
    assert report_of(run)["latest_version"] is None
    for text in (summary_of(run), str(RefusedError(run, {}))):
        assert "cannot tell" in text
        assert "version 7" not in text


def test_a_bound_is_still_true_when_it_is_rounded(capsys: pytest.CaptureFixture[str]) -> None:
    """Money may be in millions."""
    for bound, shown in ((0.004, "0.01"), (1234.561, "1,234.57"), (1.1, "1.10"), (0, "0.00")):
        run = Run(outcome=Run.OUTCOME_EVALUATED, gap_bound=bound)
        assert f"at most {shown} more" in summary_of(run)
    for least, shown in ((0.6, "0"), (-0.4, "-1"), (36_000 - 1e-9, "36,000")):
        statement._line("Gain", 1, least)
        assert f"at least {shown})" in capsys.readouterr().out


@pytest.mark.parametrize(("least_mw", "shown"), [(0.06, "0.0"), (1234.59, "1,234.5"), (2.3, "2.3")])
def test_a_proven_shortfall_is_still_true_when_it_is_rounded(
    capsys: pytest.CaptureFixture[str], least_mw: float, shown: str
) -> None:
    alone = Alone(Finding.IMPOSSIBLE, least_shortfall_mw=least_mw)
    statement._show_gain(Mock(alone=alone, schedule=Mock(period_hours=1.0)))
    assert f"at least {shown} MWh" in capsys.readouterr().out
