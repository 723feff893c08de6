import pytest

from tests.adapter.example import example_study
from tests.cluster.rig import tieline

ENGINE = """
import ctypes, subprocess
from valley import Valley

print("imported")

class Talkative(Valley):
    def __init__(self, area):
        print("opened")
        ctypes.CDLL(None).puts(b"compiled")
        subprocess.run(["echo", "started"])
        super().__init__(area)
"""


@pytest.mark.usefixtures("named_engines")
@pytest.mark.parametrize("words", [["validate"], ["conform", "valley"]])
def test_what_an_engine_prints_does_not_spoil_the_json(words, tmp_path, monkeypatch):
    (tmp_path / "code").mkdir()
    (tmp_path / "code/talkative.py").write_text(ENGINE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "code"), prepend=":")
    study = example_study(tmp_path / "study", solver="talkative:Talkative")
    done = tieline(words[0], study, *words[1:], "--json")
    assert done.json()
    assert {"imported", "opened", "compiled", "started"} <= {*done.stderr.split()}
