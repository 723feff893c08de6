"""The machine on which a key was made, so that shutting a machine out covers all its keys.

A request bears the machine's mark, and hands it on to each certificate for that key.
"""

import hashlib
import re
import socket
from pathlib import Path

from cryptography import x509
from cryptography.x509.oid import NameOID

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


def worker_name(place: str, index: int) -> str:
    """For a worker that joins by an invitation. Its place is its replica, or else its host."""
    return f"{place}-worker-{index}"


def is_worker_at(place: str, name: str) -> bool:
    return bool(re.fullmatch(rf"{re.escape(place)}-worker-[0-9]+", name))
