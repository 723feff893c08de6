"""Asking a replica for one certificate, by its serial number, which is how nodes judge it.

Copies of a party's folder may disagree about generations, so a valid certificate can lack the one
that a client asks for. The client then looks at what the replica shows, and asks gRPC for that very
certificate unless it is revoked. Nothing rests on the look, since gRPC checks the name too.
"""

import re
import socket
import ssl
from pathlib import Path

_PATIENCE_S = 1.0
_NAME = re.compile(rb"serial-([0-9a-f]+)\.replica-[0-9]+\.tieline\.invalid")


def serial_name(server_name: str, serial: str) -> str:
    """The name that only one certificate has, of those for the replica with this `server_name`."""
    return f"serial-{serial}.{server_name.partition('.')[2]}"


def serial_in(der: bytes) -> str | None:
    """The serial number in a certificate's `serial_name`, if it has one."""
    found = _NAME.search(der)
    return found[1].decode() if found else None


def shown_at(address: str, ca: Path, certificate: Path, key: Path) -> str | None:
    """The serial number of a replica's certificate, if it can be asked for by that."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.set_alpn_protocols(["h2"])
    host, _, port = address.rpartition(":")
    try:
        context.load_verify_locations(ca)  # or anybody could have the client connect anew
        context.load_cert_chain(certificate, key)  # or the replica would log a refusal
        with (
            socket.create_connection((host.strip("[]"), int(port)), _PATIENCE_S) as plain,
            context.wrap_socket(plain) as secure,
        ):
            return serial_in(secure.getpeercert(binary_form=True) or b"")
    except OSError:
        return None
