"""The commands, in the order in which the help lists them."""

import typer

from tieline.cli import demo, nodes, runs, schedules, studies

app = typer.Typer(
    help="Independent grid operators agree on one jointly cheapest schedule.",
    epilog="Exit status: 0 done, 2 bad input, 3 refused, 4 unavailable or outcome unknown.",
    add_completion=False,
    no_args_is_help=True,
    pretty_exceptions_enable=False,
)

for panel, commands in {
    "Runs and schedules": (runs.run, schedules.schedule, runs.runs, runs.cancel),
    "Clusters": (nodes.up, nodes.status, nodes.load, nodes.down, nodes.worker, demo.demo),
    "Studies": (studies.generate, studies.validate, studies.check, studies.central),
}.items():
    for command in commands:
        app.command(rich_help_panel=panel)(command)
