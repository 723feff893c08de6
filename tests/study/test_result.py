import json
from pathlib import Path

import pytest
from tieline.study import InputError, Result, read_result, write_result


def test_a_result_replaces_the_one_before(tmp_path: Path) -> None:
    write_result(tmp_path, Result(1, {"old": [1.0]}, {"a": b"{}", "b": b"{}"}))
    write_result(tmp_path, Result(None, {"ab": [0.1 + 0.2]}, {"a": b'{"version": 1, "area": "a"}'}))
    result = read_result(tmp_path)
    assert (result.version, result.flows_mw) == (None, {"ab": [0.1 + 0.2]})
    plans = {area: json.loads(plan) for area, plan in result.plan_json.items()}
    assert plans == {"a": {"version": None, "area": "a"}}


def test_a_bad_plan_changes_nothing(tmp_path: Path) -> None:
    write_result(tmp_path, Result(1, {}, {"a": b"{}"}))
    with pytest.raises(InputError, match=r"dispatch/a\.json"):
        write_result(tmp_path, Result(2, {}, {"a": b"{"}))
    assert read_result(tmp_path).version == 1


def test_mixed_versions_are_refused(tmp_path: Path) -> None:
    write_result(tmp_path, Result(2, {}, {"a": b"{}"}))
    (tmp_path / "dispatch/a.json").write_text('{"version": 1}')
    with pytest.raises(InputError, match=r"a\.json: version: differs"):
        read_result(tmp_path)
