"""`report --from --to --plot` without the extra that draws."""

import sys

import pytest
from tieline.cli import benefit
from tieline.client import BadRequestError


def test_a_missing_extra_is_named_before_any_work(monkeypatch, tmp_path):
    monkeypatch.setitem(sys.modules, "matplotlib", None)
    with pytest.raises(BadRequestError, match="analysis"):
        benefit.report(pytest.fail, tmp_path / "gain.png", as_json=False)
