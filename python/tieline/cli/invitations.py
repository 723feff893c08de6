"""`party setup`, `party invite` and `enrol join`: a party's machines, with one command on each."""

import shlex
import socket
import time
from contextlib import nullcontext
from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from tieline.cli import options, parties
from tieline.cli.exits import tell
from tieline.client import BadRequestError
from tieline.client.trust import Trust

Workers = Annotated[
    list[str] | None,
    Option("--workers-on", metavar="HOST[:PORT]", help="A machine that has only workers."),
]

_RETRY_S = 1.0


def setup(
    folder: parties.Own,
    replica: parties.Replicas,
    area: parties.Area = "",
    card: Annotated[
        Path | None, Option(help="For an area, the coordination service's card.json.")
    ] = None,
    fingerprint: Annotated[
        str, Option(help="That card's fingerprint, which its owner has given you separately.")
    ] = "",
    workers_on: Workers = None,
    as_json: options.Json = False,
) -> None:
    """Found your party, have its certificates renewed by a timer, and invite its machines."""
    from tieline.operations.party import cards, machine
    from tieline.operations.party.group import consulted
    from tieline.operations.party.party import Party

    if bool(area) != bool(card):
        raise BadRequestError("--area and --card: an area gives both, and the service neither")
    _worker_addresses(area, workers_on)
    coordination = parties.confirmed_card(card, fingerprint) if card else None
    if coordination:
        parties.check_area_name(area)
        if coordination.area:
            raise BadRequestError(f"--card: is {coordination.area}'s, and not the service's")
        cards.check_admissible(coordination, (), ())
    party = Party(folder)
    if not _is_founded(folder, area, replica):
        Party.found(folder, area or None, replica)
    elif party.trust.partner(None) not in (None, coordination):
        raise BadRequestError(f"--card: {folder} has admitted another: see `tieline party admit`")
    if coordination and not party.trust.partner(None):
        with consulted(folder):
            party.admit(coordination)
    typer.echo(parties.card_line(party), err=True)
    try:
        machine.schedule_renewal(folder)
    except BadRequestError as error:
        command = shlex.join(machine.renewal_command(folder))
        typer.echo(f"No timer could be set ({error}). Have this run daily: {command}", err=True)
    _invite(folder, None, workers_on, as_json)


def invite(
    folder: parties.Own,
    names: Annotated[
        list[str] | None,
        Argument(metavar="[REPLICA]...", help="By default, the replicas that have yet to join."),
    ] = None,
    workers_on: Workers = None,
    as_json: options.Json = False,
) -> None:
    """Print a command for each machine, and wait until all have joined with it."""
    _invite(folder, names or ([] if workers_on else None), workers_on, as_json)


def _invite(folder: Path, names: list[str] | None, workers_on: Workers, as_json: bool) -> None:
    """For `names`, None stands for the replicas that have yet to join."""
    from tieline.operations.party.group import consulted
    from tieline.operations.party.invitation import Invitation, OtherEndError, call
    from tieline.operations.party.party import check_replica

    with consulted(folder) as group:
        party, own = group.party, group.party.trust.own
    if own.area and not party.trust.partner(None):
        raise BadRequestError(f"{folder}: first admit the coordination service's card")
    if names is None:
        names = party.replicas_to_join()
    for name in names:
        check_replica(own, name)
    waiting = [Invitation.to(r.api, r.name) for r in own.replicas if r.name in names]
    waiting += (Invitation.to(at, None) for at in _worker_addresses(own.area, workers_on))
    for each in waiting:
        typer.echo(f"On {each.host}, as root: tieline enrol join {each.code}", err=True)
    joined: list[str] = []
    while waiting:
        time.sleep(_RETRY_S)
        for each in waiting.copy():
            try:
                nodes = call(party, each)
            except OtherEndError as error:  # To give up would void the other machines' codes.
                typer.echo(f"{each.host} must try its code again, after this {error}", err=True)
                continue
            if nodes is not None:
                typer.echo(f"{each.host} has joined.", err=True)
                joined += nodes
                waiting.remove(each)
    text = f"Enrolled {', '.join(joined)}. Now back up {folder}."
    idle = "Every replica has joined. If one has not started, give `tieline party invite` its name."
    tell(text if joined else idle, {"nodes": joined}, as_json=as_json)


def join(
    code: Annotated[str, Argument(metavar="CODE", help="From `party setup` or `party invite`.")],
    workers: Annotated[
        int, Option(min=0, max=256, help="The number of workers on an area's machine.")
    ] = 1,
    settings: Annotated[
        list[str] | None,
        Option("--set", metavar="FIELD=JSON", help="Set a field of the replica's node.json."),
    ] = None,
    worker_settings: Annotated[
        list[str] | None,
        Option("--set-workers", metavar="FIELD=JSON", help="The same for each worker."),
    ] = None,
    root: Annotated[
        Path | None,
        Option("--dir", help="Put the nodes' folders here, and leave starting them to you."),
    ] = None,
    listen: Annotated[
        str, Option(metavar="HOST", help="Wait on this address only, and not on all.")
    ] = "",
    as_json: options.Json = False,
) -> None:
    """Wait for your party's call, then enrol and start this machine's replica and workers."""
    from tieline.operations.party import machine
    from tieline.operations.party.invitation import Code, answer, is_for_a_replica

    invited = Code.parse(code)
    fields = parties.node_settings(settings or [], "gateway")
    worker_fields = parties.node_settings(worker_settings or [], "worker")
    place = nullcontext(machine.Machine(root)) if root else machine.under_systemd()
    with _listen(listen, invited.port) as listener, place as here:
        typer.echo(f"Waiting for the party to call on port {invited.port}.", err=True)
        while True:
            connection, caller = listener.accept()
            if is_for_a_replica(connection):
                connection.close()
                continue
            folders = answer(connection, invited, here, workers, fields, worker_fields)
            if folders is not None:
                break
            typer.echo(f"{caller[0]} broke off, or called with another code.", err=True)
    commands = [machine.start_command(folder) for folder in folders]
    if root:
        text = "\n".join(["Start the nodes with:", *map(shlex.join, commands)])
    else:
        machine.start_units(folders)
        text = f"Started {', '.join(folder.name for folder in folders)}."
    tell(text, {"commands": commands}, as_json=as_json)


def _is_founded(folder: Path, area: str, addresses: list[str]) -> bool:
    """Whether the same `setup` has founded the party already, and is now being repeated."""
    from tieline.operations.party.party import Party, replica_at

    if not Party(folder).is_founded():
        return False
    own, wanted = Trust.read(folder).own, [replica_at("", at).api for at in addresses]
    return own.area == (area or None) and [replica.api for replica in own.replicas] == wanted


def _listen(host: str, port: int) -> socket.socket:
    both = not host and socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if both or ":" in host else socket.AF_INET
    try:
        return socket.create_server((host, port), family=family, dualstack_ipv6=both)
    except OSError as error:
        raise BadRequestError(
            f"port {port}: {error.strerror}. If a replica runs here, stop it first"
        ) from None


def _worker_addresses(area: str | None, hosts: list[str] | None) -> list[str]:
    from tieline.operations.party.party import replica_at

    if hosts and not area:
        raise BadRequestError("--workers-on: the coordination service has no workers")
    return [replica_at("", host).api for host in dict.fromkeys(hosts or ())]
