"""Processes that start together with nothing compiled."""

import subprocess
import sys
from pathlib import Path

PROGRAM = """
import sys
from numba import njit
from tieline.solvers.columns.take_turns import compile_in_turn

@njit(cache=True)
def double(x):
    return 2 * x

def call():
    double(1)

print("imported", flush=True)
sys.stdin.read()
compile_in_turn(call)
print("loaded" if double.stats.cache_hits else "compiled")
"""


def test_only_one_compiles(tmp_path: Path) -> None:
    (program := tmp_path / "program.py").write_text(PROGRAM)
    pipe = subprocess.PIPE
    processes = [
        subprocess.Popen([sys.executable, program], stdin=pipe, stdout=pipe, text=True)
        for _ in range(3)
    ]
    for process in processes:
        assert process.stdout and process.stdout.readline() == "imported\n"
    for process in processes:
        assert process.stdin
        process.stdin.close()
        process.stdin = None
    said = sorted(process.communicate()[0].strip() for process in processes)
    assert said == ["compiled", "loaded", "loaded"]
