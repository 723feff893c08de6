"""What is said of a run's outcome."""

from tieline import RefusedError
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
