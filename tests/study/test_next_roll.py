from tieline.study import Result, write_result


def test_a_result_replaces_the_next_roll_of_an_earlier_one(tmp_path):
    plans, rolled = {"a": b'{"area": "a"}'}, tmp_path / "next-roll"
    write_result(rolled, Result(None, {"t": [50]}, plans))
    (rolled / "notes.txt").write_text("the operator's own")
    write_result(tmp_path, Result(2, {"t": [0]}, plans))
    assert [path.name for path in rolled.rglob("*") if path.is_file()] == ["notes.txt"]


def test_a_version_that_was_written_to_that_folder_stays(tmp_path):
    write_result(tmp_path / "next-roll", Result(3, {"t": [50]}, {}))
    write_result(tmp_path, Result(2, {"t": [0]}, {}))
    assert (tmp_path / "next-roll/schedule.json").exists()
