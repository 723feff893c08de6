"""Where a key was made and when it was granted, which each renewal of its certificate repeats.

A request bears its machine's mark, so that shutting a machine out covers all its keys. The times of
its grant and of those it replaced tell every copy of the party's folder which key is the newest.
"""

import hashlib
import re
import socket
from pathlib import Path

from cryptography import x509
from cryptography.x509.oid import NameOID

from tieline.operations.party.succession import Granted

_MACHINE_ID = Path("/etc/machine-id")


def this_machine() -> str:
    """A clone differs at least in its name."""
    identity = _MACHINE_ID.read_bytes() if _MACHINE_ID.exists() else b""
    return mark_of(identity + socket.gethostname().encode())


def mark_of(machine: bytes) -> str:
    """A digest, since other parties see some certificates."""
    return hashlib.sha256(b"tieline" + machine).hexdigest()[:32]


def marked(name: x509.Name, machine: str | None) -> x509.Name:
    mark = [x509.NameAttribute(NameOID.DN_QUALIFIER, machine)] if machine else []
    return x509.Name([*name, *mark])


def machine_in(name: x509.Name) -> str | None:
    marks = (str(each.value) for each in name.get_attributes_for_oid(NameOID.DN_QUALIFIER))
    return next((mark for mark in marks if re.fullmatch("[0-9a-f]{32}", mark)), None)


def dated(name: x509.Name, granted: Granted | None) -> x509.Name:
    times = (granted.at_us, *granted.after_us) if granted else ()
    return x509.Name([*name, *(x509.NameAttribute(NameOID.SERIAL_NUMBER, str(t)) for t in times)])


def granted_in(name: x509.Name) -> Granted | None:
    """None in a certificate of an earlier release."""
    times = [int(each.value) for each in name.get_attributes_for_oid(NameOID.SERIAL_NUMBER)]
    return Granted(times[0], tuple(times[1:])) if times else None


def worker_name(place: str, index: int) -> str:
    """For a worker that joins by an invitation. Its place is its replica, or else its host."""
    return f"{place}-worker-{index}"


def is_worker_at(place: str, name: str) -> bool:
    return bool(re.fullmatch(rf"{re.escape(place)}-worker-[0-9]+", name))
