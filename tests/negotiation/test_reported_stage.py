"""To a client, a return to the price stage means that a run has lost its work."""

from itertools import dropwhile
from pathlib import Path
from typing import Any

import pytest
from tieline.v1.coordinator_pb2 import Progress

from bench import rehearsal
from tests.negotiation.test_awkward_studies import play, scarce_hours


@pytest.mark.parametrize(("slow", "engines"), [("a", ""), ("", "a")])
def test_a_run_that_refutes_its_prices_is_not_reported_to_have_started_over(
    slow: str, engines: str, negotiator: Path, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    tell, reported = rehearsal._Stage._tell, []

    def overheard(stage: Any, message: dict[str, Any]) -> Any:
        standing = tell(stage, message)
        reported.append(standing["Progress"]["stage"])
        return standing

    monkeypatch.setattr(rehearsal._Stage, "_tell", overheard)
    run = play(scarce_hours(tmp_path, 10, 1000), negotiator, slow, engines)
    assert run.result
    later = dropwhile(lambda line: line.stage != "confirm", run.history)
    assert any(line.stage == "price" for line in later), "the trace shows no refutation"
    assert Progress.STAGE_PRICE not in dropwhile(lambda s: s == Progress.STAGE_PRICE, reported)
