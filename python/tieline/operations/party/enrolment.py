"""A holder's side of getting a certificate. Its key is made in its folder, and never leaves."""

import hashlib
import json
import os
import re
import secrets
from dataclasses import asdict, dataclass
from datetime import datetime
from pathlib import Path
from typing import Self

from cryptography import x509
from cryptography.hazmat.primitives import hashes

from tieline.client import BadRequestError
from tieline.client.signatures import is_signed
from tieline.client.trust import FILE, Trust
from tieline.common import files
from tieline.operations.party import authority, origin

REQUEST = "request.pem"
_PENDING_KEY = "request.key"
# The systemd units find a node's folder here, by the name of their instance.
UNITS_FOLDER = Path("/var/lib/tieline")
NODE_ROLES = ("coordinator", "gateway", "worker")


@dataclass(frozen=True)
class Grant:
    """A party's answer to a request. Only the token, which opens this node's metrics, is secret."""

    name: str
    role: str
    certificate: str  # in PEM, with its chain
    trust: str
    monitor_token: str

    @classmethod
    def read(cls, path: Path) -> Self:
        try:
            grant = cls(**json.loads(path.read_bytes()))
            certificate = x509.load_pem_x509_certificate(grant.certificate.encode())
            if grant.role not in (*NODE_ROLES, "operator", "dispatcher", "reader"):
                raise ValueError(f"{grant.role!r} is no role")  # It would name the key's file.
            own = Trust.parse(grant.trust.encode(), str(path)).own
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
            holders = names.value.get_values_for_type(x509.UniformResourceIdentifier)
            if holders != [authority.uri(own.area, grant.role, grant.name)]:
                raise ValueError("its party, role and name are not those of its certificate")
            is_replica = grant.role in ("coordinator", "gateway")
            if is_replica and all(replica.name != grant.name for replica in own.replicas):
                raise ValueError(f"its trust file has no replica {grant.name}")
            grant.monitor_token.encode()  # This must not fail once the key has been replaced.
        except (ValueError, TypeError, AttributeError, x509.ExtensionNotFound) as error:
            raise BadRequestError(f"{path}: is not from `tieline party sign`: {error}") from None
        return grant

    def write(self, path: Path) -> None:
        files.write(path, json.dumps(asdict(self), indent=2).encode(), mode=0o600)


def request(folder: Path) -> Path:
    """Writes a request for a new key. Any key in use stays so until the answer is accepted."""
    is_plain = re.fullmatch(r"[A-Za-z0-9:_.-]+", folder.resolve().name)
    if folder.resolve().parent == UNITS_FOLDER and not is_plain and not (folder / FILE).exists():
        raise BadRequestError(
            f"{folder}: systemd would look for this folder under another name. Name it with ASCII "
            "letters, digits and hyphens. It need not have the node's name"
        )
    if not (folder / _PENDING_KEY).exists():
        authority.write_key(folder / _PENDING_KEY, authority.new_key())
    subject = origin.marked(authority.common_name("Tieline"), origin.this_machine())
    builder = x509.CertificateSigningRequestBuilder(subject)
    signed = builder.sign(authority.read_key(folder / _PENDING_KEY), hashes.SHA256())
    files.write(folder / REQUEST, signed.public_bytes(authority.PEM))
    return folder / REQUEST


def accept(folder: Path, grant: Grant, **settings: object) -> None:
    """Installs a certificate, and for a node writes `settings` into its node.json.

    A running node takes the certificate up by itself. If this is interrupted, do it again.
    """
    is_node = grant.role in NODE_ROLES
    stem = folder / ("node" if is_node else grant.role)
    certificate = x509.load_pem_x509_certificate(grant.certificate.encode())
    key = authority.key_of(certificate, folder / _PENDING_KEY, stem.with_suffix(".key"))
    if key is None:
        raise BadRequestError(f"{folder}: the grant for {grant.name} answers another request")
    trust = Trust.parse(grant.trust.encode(), "the grant")
    held = Trust.read(folder) if (folder / FILE).exists() else trust
    config = check_folder(folder, trust, grant.role, grant.name)
    # The serials of two foundings have nothing to do with each other.
    if trust.own.serial >= held.own.serial or not is_signed(held, trust.own):
        trust.write(folder)
    files.write(stem.with_suffix(".pem"), grant.certificate.encode())
    files.rename(key, f"{stem.name}.key")
    (folder / REQUEST).unlink(missing_ok=True)
    if is_node:
        keep_or_write_token(folder, grant.monitor_token)
        fresh = _node_config(grant, trust)
        if (
            wanted := _moved(config or fresh, _node_config(grant, held), fresh) | settings
        ) != config:
            files.write_json(folder / "node.json", wanted)


def check_folder(folder: Path, trust: Trust, role: str, name: str) -> dict[str, object]:
    """Raises an error if a party cannot enrol the folder. Returns its node.json, if it has one."""
    held = Trust.read(folder) if (folder / FILE).exists() else trust
    if held.own.area != trust.own.area:
        raise BadRequestError(f"{folder}: belongs to {held.own.title}, not to {trust.own.title}")
    if not is_signed(held, trust.own):
        _check_other_authority(folder, held, trust, role)
    path = folder / "node.json"
    try:
        config = {**json.loads(path.read_bytes())} if path.exists() else {}
    except (ValueError, TypeError) as error:
        raise BadRequestError(f"{path}: is not a JSON object: {error}") from None
    # Only a replica's node.json has a role. A running replica would take up any certificate.
    if role in NODE_ROLES and "role" in config and config.get("name") != name:
        raise BadRequestError(f"{folder}: belongs to {config.get('name')}, not to {name}")
    is_workers = config and "role" not in config and (folder / "node.key").exists()
    if is_workers and role in ("coordinator", "gateway"):
        raise BadRequestError(f"{folder}: belongs to a worker, not to {name}")
    return config


def new_node_token(party: Path) -> str:
    """It ends in the digest of the party's, which thus opens every node and is on none."""
    own = (party / "monitor.token").read_text("utf-8-sig").strip()
    return f"{secrets.token_hex(16)}.{hashlib.sha256(own.encode()).hexdigest()}"


def keep_or_write_token(folder: Path, token: str) -> None:
    """A token that is there already may be the operator's own, which its monitoring has."""
    if not os.path.lexists(folder / "monitor.token"):
        files.write(folder / "monitor.token", token.encode(), mode=0o600)


def _check_other_authority(folder: Path, held: Trust, granted: Trust, role: str) -> None:
    """The party has been founded anew, or the folder has missed a rotation, or the grant is old."""
    # A node that is running would write its file back over any that is not later.
    if role in NODE_ROLES and granted.own.serial <= held.own.serial:
        raise BadRequestError(
            f"{folder / FILE}: is not signed by the grant's authority. If the party has been "
            "founded anew, stop the node and delete that file. Otherwise ask for a new grant"
        )
    if _founded(granted) < _founded(held):
        raise BadRequestError(
            f"{folder / FILE}: has a later authority than the grant. Ask for a new grant, or "
            "delete that file if you know its authority to be false"
        )


def _founded(trust: Trust) -> datetime:
    newest = x509.load_pem_x509_certificate(trust.own.authorities[-1].encode())
    return newest.not_valid_before_utc


def monitor_at(address: str) -> dict[str, str]:
    """The setting with which a node serves its probes and metrics."""
    return {"listen": address, "token_file": "monitor.token"}


def _node_config(grant: Grant, trust: Trust) -> dict[str, object]:
    tls = {"cert": "node.pem", "key": "node.key", "trust": FILE}
    if grant.role == "worker":
        return {"tls": tls | {"ca": "ca.pem"}}
    own = (replica for replica in trust.own.replicas if replica.name == grant.name)
    return {
        "name": grant.name,
        "role": grant.role,
        **({"area": trust.own.area} if trust.own.area else {}),
        "data_dir": "data",
        "listen": next(({"api": _bound(r.api), "peer": _bound(r.peer)} for r in own), None),
        "tls": tls,
    }


def _moved(
    config: dict[str, object], before: dict[str, object], now: dict[str, object]
) -> dict[str, object]:
    """A replica listens at its new address, unless its operator had chosen another than the old."""
    is_usual = "listen" in now and config.get("listen") == before["listen"]
    return config | {"listen": now["listen"]} if is_usual else config


def _bound(address: str) -> str:
    """Every interface, as the host's name may be a router's. Loopback stays loopback."""
    return address if address.startswith("127.") else ":" + address.rpartition(":")[2]
