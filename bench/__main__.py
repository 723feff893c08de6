"""Tieline's benchmarks. bench/README.md describes each."""

import argparse
import os
import sys
from importlib import import_module

# Each module has `add_options(parser)` and `main(arguments)`, which returns the exit status.
COMMANDS = {
    "suite": ("suite.command", "many seeded studies of every kind, with their misses"),
    "report": ("suite.report", "print, compare or record saved results of the suite"),
    "central": ("suite.central", "solve the suite's studies centrally, for reference"),
    "disclosure": ("disclosure", "what an area's answers reveal about its private model"),
}


def main() -> int:
    # Solvers run side by side, one to a core. NumPy reads this when it is first imported.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    parser = argparse.ArgumentParser(prog="python -m bench", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="COMMAND")
    for name, (module_name, purpose) in COMMANDS.items():
        command = commands.add_parser(name, help=purpose, description=purpose)
        if sys.argv[1:2] == [name]:  # some need packages that the others can do without
            module = import_module(f"bench.{module_name}")
            module.add_options(command)
            command.set_defaults(main=module.main)
    arguments = parser.parse_args()
    return int(arguments.main(arguments))


if __name__ == "__main__":
    sys.exit(main())
