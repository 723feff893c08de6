"""`party` and `enrol`: certificates and trust across organisations. See docs/runbook.md."""

from __future__ import annotations

import json
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path
from typing import TYPE_CHECKING, Annotated

import typer
from typer import Argument, Exit, Option

from tieline.cli import options
from tieline.cli.exits import Status, tell
from tieline.client import Access, BadRequestError, exchange
from tieline.client.trust import Card

# These are slow to import, so the functions that need them import them themselves.
if TYPE_CHECKING:
    from tieline.operations.party.group import Group
    from tieline.operations.party.party import Party
    from tieline.operations.party.register import Issued

party_app = typer.Typer(
    help="Manage your organisation's certificates, and whom it trusts.", no_args_is_help=True
)
enrol_app = typer.Typer(help="Get a certificate for a node or a person.", no_args_is_help=True)

Own = Annotated[Path, Argument(metavar="PARTY", help="The folder with your certificate authority.")]
Holder = Annotated[Path, Argument(metavar="FOLDER", help="The node's or person's folder.")]
Replicas = Annotated[
    list[str],
    Option(metavar="HOST[:PORT]", help="A replica's address. Give this option 1, 3 or 5 times."),
]
Area = Annotated[str, Option(help="The area's name. Leave it out for the coordination service.")]
Role = Annotated[
    str,
    Option(
        help="In an area: gateway, worker or operator. In the coordination service: "
        "coordinator, dispatcher or reader."
    ),
]
Name = Annotated[
    str,
    Option(help="The name of the node or person. Use the same name again to renew a certificate."),
]
Days = Annotated[
    int, Option(min=1, max=3650, help="The number of days for which the certificate is valid.")
]
Settings = Annotated[
    list[str] | None,
    Option("--set", metavar="FIELD=JSON", help="Set a field of a node's node.json."),
]

# A change may cut a leader off, and then waits for an election.
_PUBLISH_S = 10.0
# A worker looks for a new certificate every three seconds.
_TAKE_UP_S = 6.0


@party_app.command()
def found(
    folder: Own,
    replica: Replicas,
    area: Area = "",
    as_json: options.Json = False,
) -> None:
    """Create your certificate authority, and the card that introduces it to other parties."""
    from tieline.operations.party.party import Party

    if area:
        check_area_name(area)
    party = Party.found(folder, area or None, replica)
    places = {r.name: r.api for r in party.trust.own.replicas}
    lines = [f"{name} is to run at {api}." for name, api in places.items()]
    _say(as_json, [*lines, card_line(party)], replicas=places, fingerprint=party.card.fingerprint)


@party_app.command()
def admit(
    folder: Own,
    card: Annotated[Path, Argument(metavar="CARD", help="The other party's card.json.")],
    fingerprint: Annotated[
        str,
        Option(
            help="The card's fingerprint, which its owner has given you separately, such as by "
            "telephone."
        ),
    ],
    area: Annotated[
        str, Option(help="The area that has sent the card. It is required to add a new area.")
    ] = "",
    as_json: options.Json = False,
) -> None:
    """Trust another party's card, or accept a newer card from a party that you trust."""
    from tieline.operations.party.cards import read_signatures, why_not_later

    sent = confirmed_card(card, fingerprint)
    with _changing(folder) as group:
        _check_sender(group, sent, area)
        group.party.admit(sent, read_signatures(card))
    line, known = f"Admitted {sent.title}.", group.party.trust.partner(sent.area)
    if known and known != sent:
        line = f"NOT admitted: {why_not_later(sent, known)}. Took only its revocations."
    _publish(group.party, as_json, line, may_wait=not group.may_run(), admitted=known == sent)
    if known != sent:
        raise Exit(Status.REFUSED)


@party_app.command()
def expel(
    folder: Own,
    area: Area = "",
    as_json: options.Json = False,
) -> None:
    """Stop trusting another party. No run that needs it can commit until it is admitted again."""
    with _changing(folder) as group:
        group.party.expel(area or None)
    _publish(group.party, as_json, f"Expelled {area or 'the coordination service'}.")


@party_app.command()
def sign(
    folder: Own,
    request: Annotated[
        Path, Argument(metavar="REQUEST", help="The file that `tieline enrol request` wrote.")
    ],
    role: Role,
    name: Name,
    out: Annotated[
        Path, Option(metavar="GRANT", help="The file to write, for `tieline enrol accept`.")
    ],
    days: Days = 365,
    as_json: options.Json = False,
) -> None:
    """Issue a certificate to a node or a person that has requested one."""
    if out.is_dir():
        raise BadRequestError(f"--out: {out} is a folder")
    if out.exists() and not out.is_file():
        raise BadRequestError(f"--out: {out} is a device or a pipe, and not a file")
    if out.exists():
        _check_replaceable(out, folder)
    options.check_out(out.resolve().parent)
    with _signing(folder, role) as party:
        party.sign(request, role, name, days).write(out.resolve())
    _say(as_json, [f"Take {out} to {name}, for `tieline enrol accept`."], grant=str(out))


@party_app.command()
def enrol(
    folder: Own,
    holder: Holder,
    role: Role,
    name: Name,
    days: Days = 365,
    settings: Settings = None,
    as_json: options.Json = False,
) -> None:
    """Request, sign and install a certificate in one step, for a folder on this machine."""
    with _signing(folder, role) as party:
        party.enrol(holder, role, name, days, **node_settings(settings or [], role))
    _say(as_json, [f"{holder} now holds the credentials of {name}."], name=name, role=role)


@party_app.command()
def renew(
    folder: Own,
    names: Annotated[
        list[str] | None,
        Argument(metavar="[NAME]...", help="Nodes or people to renew now, even if not due."),
    ] = None,
    as_json: options.Json = False,
) -> None:
    """Renew the certificates that are due. Their holders keep their keys, and need no visit."""
    from tieline.client.renewals import take_up_personal
    from tieline.operations.party.expiry import due, own_due

    with _changing(folder, wait_for_all=True) as group:
        running = (issued.name for issued in group.in_use())
        behind, marks = group.party.behind_grants(group.in_use()), group.missing_marks()
        renewed = sorted({*due(group.party, running, behind), *marks, *(names or ())})
        group.party.renew(renewed, group.in_use(), marks, own := own_due(group.party))
        renewed = sorted({*renewed, *(issued.name for issued in own)})
        take_up_personal(folder)
    lines = [f"Renewed {name}." for name in renewed] or ["Nothing was due."]
    _publish(group.party, as_json, *lines, may_wait=not group.may_run())


@party_app.command()
def revoke(
    folder: Own,
    name: Annotated[
        str,
        Argument(
            metavar="NAME",
            help="The name of the node or person. A replica's name, or a host that was given to "
            "`--workers-on`, stands for every key that was made on that machine.",
        ),
    ] = "",
    superseded: Annotated[
        bool,
        Option(
            "--superseded",
            help="Revoke only the keys that have been replaced. Without NAME, do this "
            "for every node and person.",
        ),
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Revoke a holder's certificates, and end the connections that were made with them."""
    from tieline.operations.party import blind

    if not name and not superseded:
        raise BadRequestError("give a NAME, --superseded or both")
    if superseded:
        _await_new_keys(folder, name)
    with _changing(folder, wait_for_all=superseded) as group:
        party, revoked = group.party, _revoke(group, name, superseded)
        noted = group.note_if_blind(name, superseded=superseded)
    lines = _revocation_lines(revoked) or ["There was nothing to revoke."]
    if party.trust.changes[-1] == "revoke" and party.card.serial == party.trust.own.serial:
        lines.append(card_line(party))

    def shortfall() -> str:
        if noted in blind.unfinished(folder):
            return "a node has not been seen with its new key"
        late = [each for each in party.outnumbered() if name in ("", each)]
        return f"clients accept the old key of {late[0]} until it has its renewal" if late else ""

    _publish(party, as_json, *lines, shortfall=shortfall)


@party_app.command()
def move(
    folder: Own,
    name: Annotated[str, Argument(metavar="NAME", help="The replica's name.")],
    address: Annotated[str, Argument(metavar="HOST[:PORT]", help="Its new address.")],
    as_json: options.Json = False,
) -> None:
    """Give a replica a new address, and revoke every key that was made on its old machine."""
    with _changing(folder) as group:
        party = group.party
        former = Access.open(folder).endpoint(party.trust.own.area)
        lines = [*_revocation_lines(party.move(name, address)), f"Now enrol {name} at {address}."]
        group.note_if_blind(name)
    if group.may_run() and not party.register.of(name):
        lines.append("No certificate of the old machine is known: to end it, rotate the authority.")
    # Workers learn of a move from the group's other replicas, or else from the old machine.
    is_alone = len(former.addresses) == 1
    if is_alone and group.may_run():
        told = exchange.is_received(exchange.offer(former, party.trust))
        if party.trust.own.area:
            lines.append(
                "Leave the old machine running for ten seconds, so that the workers learn of this."
                if told
                else "The old machine cannot tell the workers: enrol each of them again."
            )
    _publish(party, as_json, *lines, card_line(party), may_wait=is_alone or not group.may_run())


@party_app.command()
def rotate(folder: Own, as_json: options.Json = False) -> None:
    """Start to replace your authority. Next, renew every certificate and run `retire`."""
    with _changing(folder) as group:
        group.party.rotate()
    advice = "Now renew every certificate: see `tieline party renew`."
    _publish(group.party, as_json, advice, card_line(group.party))


@party_app.command()
def retire(folder: Own, as_json: options.Json = False) -> None:
    """Finish replacing your authority: delete the old key, and distrust its certificates."""
    with _changing(folder, wait_for_all=True) as group:
        group.party.retire(group.check_retirement)
    _publish(group.party, as_json, "The old authority is retired.", card_line(group.party))


@party_app.command()
def status(folder: Own, as_json: options.Json = False) -> None:
    """Publish the trust file again, and show the replicas and certificates.

    The exit status is 0 only if every replica has caught up, so that any one may be stopped.
    It is 3 if they have, but a certificate or an authority expires within 30 days, or a
    revocation is not in force yet.
    """
    from tieline.cli import screen
    from tieline.operations.health import expiries
    from tieline.operations.party import blind, expiry
    from tieline.operations.party.group import catch_up
    from tieline.operations.party.party import Party

    if (party := Party(folder)).is_founded():
        with _changing(folder, wait_for_all=True) as group:
            replies = group.replies
    else:  # The folder is a person's.
        replies = catch_up(folder)
    shown = {reply.certificate for reply in replies.values()}
    replicas: list[dict[str, object]] = [
        {
            "replica": name,
            "release": reply.release or None,
            "state": reply.trouble or reply.incomplete or "ready",
        }
        for name, reply in replies.items()
    ]
    certificates: list[dict[str, object]] = [
        {
            "holder": issued.name,
            "role": issued.role,
            "generation": issued.generation,
            "expires": f"{issued.certificate.not_valid_after_utc:%Y-%m-%d}",
            "serving": "yes" if issued.serial in shown else None,
        }
        for issued in party.in_force()
    ]
    partners = {card.title: card.fingerprint for card in party.trust.partners}
    if not as_json:
        for rows in filter(None, (replicas, certificates)):
            screen.show_table(rows, list(rows[0]))
    lines = [f"Admitted {title}: {fingerprint}" for title, fingerprint in partners.items()]
    ends = [f"{at:%Y-%m-%d}" for at in expiry.of_authorities(party.trust.own)]
    # A person's folder lacks the card that was sent, and the trust file does not give its serial.
    fingerprint = party.card.fingerprint if party.is_founded() else None
    own = fingerprint or "only the party's own folder has its fingerprint"
    lines.append(f"Own card: {own}. Its authority expires on {min(ends)}.")
    in_use = [each for reply in replies.values() for each in reply.expiries]
    warnings = expiries.warnings([*expiry.of_party(party), *in_use])
    if party.is_founded() and (blind.unfinished(folder) or party.outnumbered()):
        warnings.append("a revocation is not in force yet: repeat `tieline party revoke`")
    lines += (f"Warning: {warning}." for warning in warnings)
    facts = {"replicas": replicas, "certificates": certificates, "partners": partners}
    dates = {"authority_expires": min(ends), "warnings": warnings}
    _say(as_json, lines, **facts, **dates, fingerprint=fingerprint)
    if any(reply.trouble or reply.incomplete for reply in replies.values()):
        raise Exit(Status.UNAVAILABLE)
    if warnings:
        raise Exit(Status.REFUSED)


@enrol_app.command()
def request(holder: Holder, as_json: options.Json = False) -> None:
    """Create a private key in this folder, and a request for `tieline party sign`."""
    from tieline.operations.party import enrolment

    path = enrolment.request(holder)
    _say(as_json, [f"Take {path} to your party, for `tieline party sign`."], request=str(path))


@enrol_app.command()
def accept(
    holder: Holder,
    grant: Annotated[
        Path, Argument(metavar="GRANT", help="The file that `tieline party sign` wrote.")
    ],
    settings: Settings = None,
    as_json: options.Json = False,
) -> None:
    """Install the certificate. A running node starts to use it without a restart."""
    from tieline.operations.party import enrolment

    answer = enrolment.Grant.read(grant)
    enrolment.accept(holder, answer, **node_settings(settings or [], answer.role))
    line = f"{holder} now holds the credentials of {answer.name}."
    _say(as_json, [line], name=answer.name, role=answer.role)


def _changing(folder: Path, *, wait_for_all: bool = False) -> AbstractContextManager[Group]:
    from tieline.operations.party.group import consulted

    return consulted(folder, wait_for_all=wait_for_all)


@contextmanager
def _signing(folder: Path, role: str) -> Iterator[Party]:
    """Only a replica's certificate depends on the trust file, for its host and its generation.

    The others need no replica, so that the folder's own credentials can be replaced.
    """
    from tieline.operations.party.group import locked
    from tieline.operations.party.party import REPLICA_ROLES, Party

    with _changing(folder) if role in REPLICA_ROLES else locked(folder):
        yield Party(folder)


def node_settings(pairs: list[str], role: str) -> dict[str, object]:
    from tieline.operations.party.enrolment import NODE_ROLES

    if pairs and role not in NODE_ROLES:
        raise BadRequestError(f"--set: is for a node's file, and no {role} has one")
    fields = [pair.partition("=")[0] for pair in pairs]
    for field in (field for field in fields if fields.count(field) > 1):
        raise BadRequestError(f"--set: {field}: is given twice. Give all of its value at once")
    try:
        return {field: json.loads(text) for field, _, text in (p.partition("=") for p in pairs)}
    except ValueError as error:
        raise BadRequestError(f"--set: must be FIELD=JSON: {error}") from None


def confirmed_card(path: Path, fingerprint: str) -> Card:
    from tieline.operations.party.cards import read_card

    card = read_card(path)
    if fingerprint.lower().replace("-", "") != card.fingerprint.replace("-", ""):
        raise BadRequestError(f"--fingerprint: is not that of {path}. Ask for both again")
    return card


def check_area_name(area: str) -> None:
    """A party cannot be renamed, and takes part in no run unless a grid can list its area."""
    from tieline.study.fields import check_file_name

    try:
        check_file_name(area)
    except ValueError as error:
        raise BadRequestError(f"--area: {error}, so no grid could list it") from None


def _check_replaceable(out: Path, party: Path) -> None:
    """A key cannot be made again, and without its own files a party can change nothing."""
    from tieline.operations.party.enrolment import Grant

    if b"PRIVATE KEY-----" in out.read_bytes():
        raise BadRequestError(f"--out: {out} holds a private key: give another file")
    if out.resolve().is_relative_to(party.resolve()):
        try:
            Grant.read(out)
        except BadRequestError:
            raise BadRequestError(
                f"--out: {out} is in the party's folder, and is no grant: give another file"
            ) from None


def _check_sender(group: Group, card: Card, area: str) -> None:
    """A fingerprint shows that a card is unaltered, and not that it bears its sender's name.

    Before any replica is enrolled the name may be left out. Nothing runs yet, and a card under a
    false name comes to light when that name's owner sends its own.
    """
    if area and area != card.area:
        raise BadRequestError(f"--area: is {area}, but the card names {card.title}")
    if card.area and not area and not group.party.trust.partner(card.area) and group.may_run():
        raise BadRequestError(
            f"--area: is required, because the card names {card.title}, which is not admitted. "
            "Give the name of the area that sent it"
        )


def _await_new_keys(folder: Path, name: str) -> None:
    give_up = time.monotonic() + _TAKE_UP_S
    while time.monotonic() < give_up:
        with _changing(folder) as group:
            if not group.unrenewed(group.holders(name)):
                return
        time.sleep(0.5)


def _revoke(group: Group, name: str, superseded: bool) -> list[Issued]:
    if superseded:
        group.check_renewed(group.holders(name))
        return group.party.revoke_superseded(group.holders(name))
    if group.party.publishes_as(name):
        raise BadRequestError(
            f"this command uses the certificate of {name}: renew it, then use --superseded"
        )
    return group.party.revoke(name)


def _revocation_lines(revoked: list[Issued]) -> list[str]:
    return [f"Revoked certificate {issued.generation} of {issued.name}." for issued in revoked]


def card_line(party: Party) -> str:
    to = "the coordination service" if party.card.area else "every area"
    return f"Send {party.folder / 'card.json'} to {to}. Fingerprint: {party.card.fingerprint}"


def _publish(
    party: Party,
    as_json: bool,
    *lines: str,
    may_wait: bool = False,
    shortfall: Callable[[], str] = str,
    **facts: object,
) -> None:
    """The change is made either way. The exit status is 4 if the replicas have yet to store it.

    With `may_wait` no replica need be running, since each will get the change when it is enrolled.
    `shortfall` says why a revocation is not in force although the trust file is stored.
    """
    from tieline.operations.party import blind

    replies = exchange.publish(party.folder, _PUBLISH_S, wait_for_all=False)
    if exchange.is_stored(replies) and (blind.unfinished(party.folder) or party.outnumbered()):
        outdated, replies = card_line(party), _finish(party)
        if card_line(party) != outdated:
            lines = (*(line for line in lines if line != outdated), card_line(party))
    stored, waits = exchange.is_stored(replies), may_wait and not exchange.is_anybody_there(replies)
    troubles = [f"{name}: {reply.trouble}" for name, reply in replies.items() if reply.trouble]
    if stored and (reason := shortfall()):
        stored = False
        outcome = [*troubles, f"The revocation is NOT in force yet: {reason}. Repeat this command."]
    elif stored:
        outcome = [*troubles, "The group has stored the change."]
    elif waits:
        outcome = ["No replica has the change yet. Each gets it when it is enrolled."]
        outcome.append("If one is enrolled already, start it and run `tieline party status`.")
    else:
        outcome = [
            *troubles,
            "The group has NOT stored the change yet: run `tieline party status`.",
        ]
    _say(as_json, [*lines, *outcome], stored=stored, fingerprint=party.card.fingerprint, **facts)
    if not stored and not waits:
        raise Exit(Status.UNAVAILABLE)


def _finish(party: Party) -> exchange.Replies:
    """Takes the steps of a revocation that had to wait until the replicas had stored it."""
    give_up = time.monotonic() + _PUBLISH_S
    while True:
        with _changing(party.folder) as group:
            is_done = exchange.is_stored(group.replies) and not party.outnumbered()
        if is_done or time.monotonic() > give_up:
            return group.replies
        time.sleep(0.5)


def _say(as_json: bool, lines: list[str], **facts: object) -> None:
    tell("\n".join(lines), facts, as_json=as_json)
