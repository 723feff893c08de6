"""What is said of a run's outcome."""

import pytest
from tieline import RefusedError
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
