"""Audit the results on standard input against a study, and print one line for each violation.

Each result is also written to a folder of its own, beside a file that names its scenario.
"""

import json
import sys
from functools import cache
from pathlib import Path
from typing import Any

from tieline.area.audit import audit
from tieline.study import Result, load_study, write_result


def as_result(read: dict[str, Any]) -> Result:
    plans = {area: json.dumps(plan).encode() for area, plan in read["plans"].items()}
    return Result(read["version"] or None, read["flows"], plans)


def main(study_folder: Path, out: Path) -> None:
    study = cache(lambda scenario: load_study(study_folder, scenario or None))
    reads = json.load(sys.stdin)
    versions = {read["version"]: as_result(read) for read in reads}
    for read in reads:
        name, result, from_period = read["name"], as_result(read), read["from_period"]
        write_result(out / name, result)
        (out / f"{name}.scenario").write_text(read["scenario"])
        base = versions.get(read["version"] - 1) if from_period else None
        if from_period and base is None:
            print(f"{name}: the version before it was never read")
            continue
        for violation in audit(study(read["scenario"]), result, from_period, base).violations:
            print(f"{name}: {violation}")


if __name__ == "__main__":
    main(Path(sys.argv[1]), Path(sys.argv[2]))
