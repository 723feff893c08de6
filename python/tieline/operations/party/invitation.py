"""Enrolling a machine over the network, so that nobody carries a request or a grant.

The machine listens where its replica will, which the firewalls allow already, and the party calls
it. A code that is typed on the machine encrypts and authenticates their messages. It is of no use
once the party has stopped calling. The private keys are made on the machine, and stay there.

    party → machine   who is invited
    machine → party   a request for the replica, and one for each worker
    party → machine   their grants, and whether the replica is to found its group
    machine → party   all is installed
    party → machine   start
"""

import base64
import json
import secrets
import socket
import tempfile
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any, Self

from cryptography.fernet import Fernet, InvalidToken

from tieline.client import BadRequestError, exchange
from tieline.operations.party import enrolment
from tieline.operations.party.enrolment import Grant
from tieline.operations.party.group import Group, consulted
from tieline.operations.party.machine import Machine
from tieline.operations.party.origin import worker_name
from tieline.operations.party.party import Party

_LONGEST_MESSAGE = 256 << 20  # Every grant has the trust file.
_LONGEST_GREETING = 4096
_GREETING_S = 3.0
_PATIENCE_S = 120.0


class OtherEndError(BadRequestError):
    """The command at the other end has failed, and has said why."""


@dataclass(frozen=True)
class Code:
    """What is typed on the machine."""

    port: int
    secret: bytes

    @classmethod
    def parse(cls, text: str) -> Self:
        port, _, secret = text.partition("-")
        with suppress(ValueError):
            code = cls(int(port), bytes.fromhex(secret))
            if 0 < code.port < 2**16 and len(code.secret) == 32:
                return code
        raise BadRequestError("CODE: is not one that `tieline party invite` has printed")

    def __str__(self) -> str:
        return f"{self.port}-{self.secret.hex()}"


@dataclass(frozen=True)
class Invitation:
    """For the machine of one replica, or without `replica` for one that has only workers."""

    host: str
    code: Code
    replica: str | None

    @classmethod
    def to(cls, address: str, replica: str | None) -> Self:
        host, _, port = address.rpartition(":")
        return cls(host, Code(int(port), secrets.token_bytes(32)), replica)


class _Line:
    """Messages between two holders of a code. Anything else counts as a broken connection."""

    def __init__(self, connection: socket.socket, code: Code) -> None:
        self._connection, self._lines = connection, connection.makefile("rb")
        self._cipher = Fernet(base64.urlsafe_b64encode(code.secret))

    def send(self, kind: str, **fields: object) -> None:
        self._connection.sendall(self._cipher.encrypt(json.dumps({kind: fields}).encode()) + b"\n")

    def receive(
        self, kind: str, patience_s: float = _PATIENCE_S, longest: int = _LONGEST_MESSAGE
    ) -> dict[str, Any]:
        self._connection.settimeout(patience_s)
        try:
            message = json.loads(self._cipher.decrypt(self._lines.readline(longest)))
            if "failure" in message:
                raise OtherEndError(message["failure"]["reason"])
            return dict(message[kind])
        except (InvalidToken, KeyError):
            raise ConnectionError("the other end does not have the code") from None

    def __enter__(self) -> Self:
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        if isinstance(error, BadRequestError):
            with suppress(OSError):
                self.send("failure", reason=f"on {socket.gethostname()}: {error}")
        self._lines.close()
        self._connection.close()


def call(party: Party, invitation: Invitation) -> list[str] | None:
    """Enrols a machine, and names its nodes. Returns None if it is not waiting with the code."""
    address = invitation.host.strip("[]"), invitation.code.port
    try:
        connection = socket.create_connection(address, _GREETING_S)
    except OSError:
        return None
    with suppress(ConnectionError, TimeoutError), _Line(connection, invitation.code) as line:
        return _enrol(party, invitation, line)
    return None


def _enrol(party: Party, invitation: Invitation, line: _Line) -> list[str]:
    replica, area = invitation.replica, party.trust.own.area
    line.send("invited", replica=replica, host=invitation.host, area=area)
    asked = line.receive("requests")
    holders = _holders(asked["workers"], replica, invitation.host, area)
    with consulted(party.folder) as group, tempfile.NamedTemporaryFile() as scratch:
        founds = replica is not None and _has_never_run(group, replica)
        grants, request = [], Path(scratch.name)
        for (role, name), text in zip(holders, asked["requests"], strict=True):
            request.write_text(text)
            grants.append(asdict(party.sign(request, role, name, unused=name == replica)))
    line.send("grants", grants=grants, founds=founds)
    line.receive("installed")
    if replica:
        party.register.mark_used(replica)
    line.send("start")
    return [name for _, name in holders]


def _holders(
    workers: int, replica: str | None, host: str, area: str | None
) -> list[tuple[str, str]]:
    """The role and name of each node on a machine."""
    first = [("gateway" if area else "coordinator", replica)] if replica else []
    return first + [("worker", worker_name(replica or host, i)) for i in range(workers) if area]


def _has_never_run(group: Group, replica: str) -> bool:
    """A replica that lost its disk must not start with an empty store, or it would vote."""
    refuses = exchange.is_anybody_there({n: r for n, r in group.replies.items() if not r.serial})
    has_run = refuses or exchange.is_stored(group.replies)
    return not (has_run or group.party.register.may_be_in_use(replica))


def is_for_a_replica(connection: socket.socket) -> bool:
    """Other nodes call a moved replica's port before it has joined. They begin a TLS handshake."""
    connection.settimeout(0.5)
    with suppress(OSError):
        return connection.recv(2, socket.MSG_PEEK) == b"\x16\x03"
    return False


def answer(
    connection: socket.socket,
    code: Code,
    machine: Machine,
    workers: int,
    settings: dict[str, object],
    worker_settings: dict[str, object],
) -> list[Path] | None:
    """Returns the nodes' folders, ready to start, or None if the caller is not the party.

    `settings` go into the replica's node.json, and `worker_settings` into each worker's.
    """
    with suppress(ConnectionError, TimeoutError), _Line(connection, code) as line:
        invited = line.receive("invited", _GREETING_S, _LONGEST_GREETING)
        folders = [machine.folder_of(name) for _, name in _holders(workers, **invited)]
        if not folders:
            raise BadRequestError("--workers: must be at least 1 on a machine without a replica")
        requests = [enrolment.request(folder).read_text() for folder in folders]
        line.send("requests", requests=requests, workers=workers)
        granted = line.receive("grants")
        for folder, fields in zip(folders, granted["grants"], strict=True):
            own = worker_settings if fields["role"] == "worker" else settings
            machine.install(folder, Grant(**fields), own)
        if granted["founds"]:
            machine.found_store(folders[0])
        line.send("installed")
        line.receive("start")
        return folders
    return None
