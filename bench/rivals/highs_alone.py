"""Hands a whole study to HiGHS as one mixed-integer programme. See README.md."""

import argparse
import json
import os
import resource
import sys
import time
from pathlib import Path

import highspy
from tieline.area.build import study_problem
from tieline.solvers.plain.joint import JointModel
from tieline.solvers.plain.search import Effort
from tieline.study import load_study


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("study", type=Path)
    parser.add_argument("--seconds", type=float, default=3000, help="HiGHS's time limit")
    parser.add_argument("--gap", type=float, default=5e-4)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--root", choices=("simplex", "ipx", "hipo"), default="hipo")
    parser.add_argument("--presolve", choices=("on", "off"), default="on")
    parser.add_argument("--log", type=Path, help="write HiGHS's own log here")
    return parser.parse_args()


def load(arguments: argparse.Namespace) -> tuple[highspy.Highs, float]:
    study = load_study(arguments.study)
    model = JointModel({area: study_problem(study, area) for area in study.areas})
    highs, money_unit = model.as_milp(Effort(arguments.seconds, arguments.gap, arguments.threads))
    if highs.setOptionValue("mip_lp_solver", arguments.root) != highspy.HighsStatus.kOk:
        sys.exit(f"this HiGHS has no {arguments.root}: install bench/rivals/requirements.txt")
    highs.setOptionValue("presolve", arguments.presolve)
    if arguments.log:
        highs.setOptionValue("log_to_console", False)
        highs.setOptionValue("output_flag", True)
        highs.setOptionValue("log_file", str(arguments.log))
    return highs, money_unit


def main() -> None:
    highs, money_unit = load(parse_arguments())
    began, began_cpu = time.monotonic(), time.process_time()

    def report(event: str, cost: float, bound: float) -> None:
        """One line at a time, because HiGHS can overrun its limit and may have to be killed."""
        figures = {
            "event": event,
            "seconds": round(time.monotonic() - began, 1),
            "cpu_seconds": round(time.process_time() - began_cpu, 1),
            "load": round(os.getloadavg()[1]),
            "peak_gb": round(resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20, 1),
            "cost": cost * money_unit if abs(cost) < highspy.kHighsInf else None,
            "bound": bound * money_unit if abs(bound) < highspy.kHighsInf else None,
        }
        print(json.dumps(figures), flush=True)

    highs.cbMipImprovingSolution.subscribe(
        lambda event: report(
            "schedule", event.data_out.objective_function_value, event.data_out.mip_dual_bound
        )
    )
    highs.run()
    info = highs.getInfo()
    report(highs.getModelStatus().name, info.objective_function_value, info.mip_dual_bound)


if __name__ == "__main__":
    main()
