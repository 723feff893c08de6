import json
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path

import pytest
from tieline.common.files import replacing_output
from tieline.study import InputError, Result, read_result, write_result

from tests.waiting import eventually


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


def test_a_second_writer_waits_for_the_first(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    move, second = Path.replace, list[Future[None]]()

    def awaits_lock() -> bool:
        locks = Path("/proc/locks").read_text().splitlines()
        return any("->" in line and f":{tmp_path.stat().st_ino} " in line for line in locks)

    def move_and_stall(source: Path, target: Path) -> None:
        move(source, target)
        monkeypatch.undo()
        second.append(pool.submit(write_result, tmp_path, Result(2, {}, {"a": b"{}", "b": b"{}"})))
        eventually(lambda: second[0].done() or awaits_lock())

    with ThreadPoolExecutor(1) as pool:
        monkeypatch.setattr(Path, "replace", move_and_stall)
        write_result(tmp_path, Result(1, {}, {"a": b"{}", "b": b"{}"}))
        second[0].result()
    assert read_result(tmp_path).version == 2


def test_a_result_that_cannot_be_written_leaves_the_one_before(tmp_path: Path) -> None:
    write_result(tmp_path, Result(1, {}, {"a": b"{}"}))
    with pytest.raises(OSError, match="too long"):
        write_result(tmp_path, Result(2, {}, {"a": b"{}", "b" * 300: b"{}"}))
    assert read_result(tmp_path).version == 1
    assert [path.name for path in (tmp_path / "dispatch").iterdir()] == ["a.json"]


def test_an_export_replaces_its_file_in_one_step(tmp_path: Path) -> None:
    (file := tmp_path / "flows.csv").write_text("old")
    file.chmod(0o600)
    (link := tmp_path / "latest.csv").symlink_to(file)
    with replacing_output(link) as partial:
        partial.write_text("new")
        assert file.read_text() == "old"
    assert (file.read_text(), file.stat().st_mode & 0o777) == ("new", 0o600)
    assert link.is_symlink()


@pytest.mark.parametrize("content", ['{"shift": "night"}', "[1]", "not JSON"])
def test_a_result_deletes_nothing_but_plans(tmp_path: Path, content: str) -> None:
    write_result(tmp_path, Result(1, {}, {"a": b"{}"}))
    (notes := tmp_path / "dispatch/notes.json").write_text(content)
    write_result(tmp_path, Result(2, {}, {"b": b"{}"}))
    assert {path.name for path in notes.parent.iterdir()} == {"b.json", "notes.json"}
    assert notes.read_text() == content


@pytest.mark.parametrize("indent", [None, 2])
@pytest.mark.parametrize("area", ["a", "Île"])
def test_a_copy_of_a_plan_under_another_name_stays(
    tmp_path: Path, area: str, indent: int | None
) -> None:
    write_result(tmp_path, Result(1, {}, {area: json.dumps({"area": area}).encode()}))
    plan, copy = tmp_path / f"dispatch/{area}.json", tmp_path / "dispatch/approved.json"
    plan.write_text(json.dumps(json.loads(plan.read_bytes()), indent=indent))
    copy.write_bytes(plan.read_bytes())
    write_result(tmp_path, Result(2, {}, {"b": b"{}"}))
    assert {path.name for path in copy.parent.iterdir()} == {"approved.json", "b.json"}


@pytest.mark.parametrize(("before", "after"), [(None, 0o600), (0o644, 0o600), (0o640, 0o640)])
def test_a_plan_is_never_written_readable_by_all(tmp_path, before, after):
    plan = tmp_path / "dispatch/a.json"
    if before:
        write_result(tmp_path, Result(1, {}, {"a": b"{}"}))
        plan.chmod(before)
    write_result(tmp_path, Result(2, {}, {"a": b"{}"}))
    assert plan.stat().st_mode & 0o777 == after
