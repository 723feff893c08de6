import pytest

from bench.rehearsal import build_negotiator
from tests.differential.trial import FAULTS, trial


@pytest.fixture(scope="module")
def negotiator(tmp_path_factory):
    return build_negotiator(tmp_path_factory.mktemp("negotiator"))


@pytest.mark.parametrize("seed", range(8))
def test_a_tiny_study_with_every_feature_agrees_with_a_central_solve(seed, tmp_path, negotiator):
    findings = dict(trial(seed, tmp_path, negotiator))
    assert findings
    assert FAULTS.isdisjoint(findings), findings
