"""The tutorial and the README's example are run as they are printed."""

import fnmatch
import os
import re
import subprocess
import sys
from pathlib import Path

from tests.cluster.rig import DEADLINE_S, tieline
from tests.docs.markdown import blocks

_NEXT = "== next block =="


def run(command: list[str], folder: Path) -> str:
    environment = {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "MPLBACKEND": "agg",
    }
    done = subprocess.run(
        command,
        cwd=folder,
        env=os.environ | environment,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        timeout=3 * DEADLINE_S,
    )
    assert done.returncode == 0, done.stdout
    return done.stdout


def wording(output: str) -> set[str]:
    """Its lines, without what may differ between runs: figures, ids, rules, and who leads."""
    masked = re.sub(r"\S*\d\S*|\bleader\b|\bready\b", "#", output.replace("─", ""))
    return {" ".join(line.split()) for line in masked.splitlines()} - {""}


def test_the_tutorial(tmp_path: Path) -> None:
    steps, shown = [], []
    for language, text in blocks("docs/tutorial.md"):
        if language == "text":
            shown.append(text)
        else:
            steps.append({"sh": text, "python": f"python - <<'END'\n{text}END\n"}[language])
    try:
        script = f"echo '{_NEXT}'\n".join(steps)
        outputs = run(["bash", "-eu", "-o", "pipefail", "-c", script], tmp_path).split(_NEXT)
    finally:
        tieline("down", "--dir", tmp_path / "cluster")
    for promised, output in zip(shown, outputs, strict=True):
        for line in wording(promised):
            assert fnmatch.filter(wording(output), line.replace("...", "*")), (line, output)
    assert (tmp_path / "schedule.png").stat().st_size > 10_000


def test_the_readme_gets_a_table_and_a_plot_in_ten_lines(tmp_path: Path) -> None:
    [example] = [text for language, text in blocks("README.md") if language == "python"]
    assert len(example.splitlines()) <= 10
    assert "northmarch" in run([sys.executable, "-c", example], tmp_path)
    assert (tmp_path / "schedule.png").stat().st_size > 10_000
