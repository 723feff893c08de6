"""A replica group's addresses, and the credentials with which we call it."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, replace
from pathlib import Path

import grpc

from tieline.client.errors import BadRequestError
from tieline.client.protocol import stamped
from tieline.client.serials import serial_name, shown_at

_CHANNEL_OPTIONS = (
    # gRPC would back off for up to two minutes, and so miss a replica's return.
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    # A connection that a partition or a power cut left open is replaced.
    ("grpc.keepalive_time_ms", 10_000),
    ("grpc.http2.ping_timeout_ms", 10_000),
    ("grpc.max_receive_message_length", -1),
    ("grpc.enable_http_proxy", 0),
)


@dataclass(frozen=True)
class Credentials:
    """PEM files: the CA of the group that we call, and our own certificate and key."""

    ca: Path
    certificate: Path
    key: Path

    def read(self) -> tuple[bytes, bytes, bytes]:
        """In the order in which gRPC takes them."""
        try:
            return self.ca.read_bytes(), self.key.read_bytes(), self.certificate.read_bytes()
        except OSError as error:
            raise BadRequestError(f"{error.filename}: {error.strerror}") from error


@dataclass(frozen=True)
class Endpoint:
    """One replica group: the `host:port` of each replica by name, and our credentials."""

    addresses: Mapping[str, str]
    credentials: Credentials
    # What a replica's certificate must name, if not its host: see `trust.server_name`.
    server_names: Mapping[str, str] = field(default_factory=dict)
    # Reads the group again from the trust file that gave its addresses.
    reread: Callable[[], "Endpoint | None"] | None = field(default=None, compare=False, repr=False)
    # The serial numbers of the group's revoked certificates.
    revoked: frozenset[str] = field(default=frozenset(), compare=False, repr=False)

    def current(self) -> "Endpoint":
        """The same replicas, wherever they have moved."""
        if not (now := self.reread() if self.reread else None):
            return self
        addresses = {name: now.addresses.get(name, old) for name, old in self.addresses.items()}
        names = {**self.server_names, **now.server_names}
        return replace(self, addresses=addresses, server_names=names, revoked=now.revoked)

    def shown_by(self, replica: str) -> str | None:
        """The serial number of the certificate that a replica shows now: see `serials`."""
        if replica not in self.server_names:
            return None
        keys = self.credentials
        return shown_at(self.addresses[replica], keys.ca, keys.certificate, keys.key)

    def accepting(self, shown: Mapping[str, str | None]) -> "Endpoint":
        """Asks each of these replicas for the certificate that it has shown, unless revoked."""
        exact = {
            replica: serial_name(name, serial)
            for replica, name in self.server_names.items()
            if (serial := shown.get(replica)) and serial not in self.revoked
        }
        return replace(self, server_names={**self.server_names, **exact})

    def only(self, replica: str) -> "Endpoint":
        return replace(self, addresses={replica: self.addresses[replica]})

    def called_with(self, keys: Credentials) -> "Endpoint":
        """The same group, as the holder of another organisation's certificate calls it."""
        return replace(self, credentials=replace(keys, ca=self.credentials.ca))

    def channels(self) -> dict[str, grpc.Channel]:
        """A mutual-TLS channel to each replica. None connects until it is used."""
        tls = grpc.ssl_channel_credentials(*self.credentials.read())
        return {
            replica: stamped(grpc.secure_channel(address, tls, self._options(replica)))
            for replica, address in self.addresses.items()
        }

    def _options(self, replica: str) -> list[tuple[str, object]]:
        name = self.server_names.get(replica)
        return [*_CHANNEL_OPTIONS, *([("grpc.ssl_target_name_override", name)] if name else [])]
