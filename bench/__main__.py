"""Tieline's benchmarks. bench/README.md describes each."""

import argparse
import os
import sys
from importlib import import_module

# Each module has `add_options(parser)` and `main(arguments)`, which may return an exit status.
COMMANDS = {
    "suite": ("suite.command", "many seeded studies of every kind, with their misses"),
    "report": ("suite.report", "print, compare or record saved results of the suite"),
    "central": ("suite.central", "solve the suite's studies centrally, for reference"),
    "ablations": ("ablation_check", "which tests fail when each heuristic is switched off"),
    "disclosure": ("disclosure", "what an area's answers reveal about its private model"),
    "rehearse": ("rehearse", "one run of the method alone, on a simulated clock"),
    "main-job": ("main_job", "one cold run on a fresh cluster, and intraday runs after it"),
    "targets": ("targets", "the main job at each size that has a target, over many seeds"),
    "timeline": ("timeline", "where the time of a run goes, by phase and by area"),
    "load": ("load.command", "runs beside what-ifs, a flood of calls or open pages"),
    "failover": ("failover", "what the death of a node costs a run"),
    "upgrade": ("upgrade", "the upgrade of a cluster that has a day of versions"),
    "days": ("days.command", "days of operation by a timetable, with faults"),
    "absence": ("absence.command", "a day of runs in which areas drop out and return"),
    "shadow-day": ("shadow_day", "a day of RTS-GMLC whose units depart from their plans"),
    "split-network": ("split_network", "a PyPSA network as two areas, timed against PyPSA"),
    "own-solver": ("own_solver", "runs with PyPSA areas, against PyPSA's own central solve"),
    "real-engines": ("real_engines", "Egret or HiGHS in every area, with and without twins"),
    "spread": ("spread", "lay a service over separate machines, and start or stop each part"),
    "at-scale": ("at_scale", "a run beside what-ifs and readers, on such a service"),
}


def main(words: list[str]) -> int:
    # Solvers run side by side, one to a core. NumPy reads this when it is first imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    parser = argparse.ArgumentParser(prog="python -m bench", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    for name, (module_name, purpose) in COMMANDS.items():
        command = commands.add_parser(name, help=purpose, description=purpose)
        if words[:1] == [name]:  # some need packages that the others can do without
            module = import_module(f"bench.{module_name}")
            module.add_options(command)
            command.set_defaults(main=module.main)
    arguments = parser.parse_args(words)
    return arguments.main(arguments) or 0


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
