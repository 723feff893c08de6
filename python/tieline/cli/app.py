"""The commands, in the order in which the help lists them."""

from collections.abc import Callable
from typing import Annotated

import typer

from tieline.cli import (
    acceptance,
    adoption,
    audit,
    conform,
    demo,
    explain,
    files,
    imports,
    invitations,
    login,
    nodes,
    outages,
    parties,
    quotas,
    revisions,
    runs,
    scenarios,
    schedules,
    studies,
    timetable,
    trace,
    views,
    votes,
)
from tieline.client.protocol import BORDER, PROTOCOL

app = typer.Typer(
    help="Tieline finds the cheapest tie-line schedule for several grid operators, "
    "without collecting their data. Try `tieline demo`.",
    epilog="Exit status: 0 done, 1 invalid result, 2 bad input, 3 refused, "
    "4 unavailable or outcome unknown.",
    add_completion=False,
    no_args_is_help=True,
    rich_markup_mode="markdown",  # It fits the paragraphs to the terminal.
    pretty_exceptions_enable=False,
)


def _print_version(asked: bool) -> None:
    if asked:
        from importlib.metadata import version  # slow to import

        print(f"tieline version {version('tieline')} (protocol {PROTOCOL}, border {BORDER})")
        raise typer.Exit


@app.callback()
def _common_options(
    _: Annotated[
        bool,
        typer.Option(
            "--version", callback=_print_version, is_eager=True, help="Print the release."
        ),
    ] = False,
) -> None:
    pass


PANELS: dict[str, tuple[Callable[..., None], ...]] = {
    "Runs": (runs.run, runs.follow, runs.runs, trace.trace, runs.cancel, login.login),
    "Schedules": (schedules.schedule, views.diff, views.export, views.report, explain.explain),
    "Daily operation": (
        timetable.timetable,
        revisions.revise,
        files.files,
        outages.outage,
        scenarios.scenarios,
        adoption.adopt,
        votes.revoke_vote,
        quotas.quota,
        audit.audit,
    ),
    "What your area answers": (acceptance.accepted, acceptance.answered, acceptance.what_ifs),
    "Clusters": (
        nodes.up,
        nodes.status,
        nodes.load,
        nodes.confirm,
        nodes.leave,
        nodes.forget_epoch,
        nodes.down,
        nodes.worker,
        demo.demo,
    ),
    "Studies": (
        studies.generate,
        imports.import_network,
        imports.import_matpower,
        imports.import_rts_gmlc,
        studies.validate,
        studies.check,
        studies.central,
        conform.conform,
    ),
}
for panel, commands in PANELS.items():
    for command in commands:
        app.command(rich_help_panel=panel)(command)

parties.party_app.command()(invitations.setup)
parties.party_app.command()(invitations.invite)
parties.enrol_app.command()(invitations.join)
app.add_typer(parties.party_app, name="party", rich_help_panel="Deployment")
app.add_typer(parties.enrol_app, name="enrol", rich_help_panel="Deployment")
