"""One HTTP/1.1 connection to a replica, for POSTs alone.

`http.client` checks each header that it sends, and reads a reply's as an email. For a probe that
was most of the worker's time. See journal/the-cost-of-a-call.md.
"""

import select
import socket

_LONGEST_LINE = 8192
# A larger body is sent by itself, and spared a copy.
_ONE_RECORD_BYTES = 16_000


class Connection:
    """Carries one call at a time. After an error it must be closed."""

    def __init__(self, connected: socket.socket) -> None:
        self.socket, self._reader = connected, connected.makefile("rb")
        self._ending = select.poll()
        self._ending.register(connected, select.POLLIN)
        self._is_kept = True

    def has_ended(self) -> bool:
        """A replica sends nothing on an idle connection but its end."""
        return not self._is_kept or bool(self._ending.poll(0))

    def close(self) -> None:
        self._reader.close()
        self.socket.close()

    def post(self, path: str, headers: str, body: bytes, timeout_s: float) -> tuple[int, bytes]:
        """Returns the status and the reply, or raises OSError. The time-out bounds each silence."""
        if self.socket.gettimeout() != timeout_s:
            self.socket.settimeout(timeout_s)
        head = f"POST {path} HTTP/1.1\r\n{headers}Content-Length: {len(body)}\r\n\r\n".encode()
        for part in (head + body,) if len(body) < _ONE_RECORD_BYTES else (head, body):
            self.socket.sendall(part)
        try:
            return int(self._line().split()[1]), self._body(self._headers())
        except (ValueError, IndexError, OverflowError):
            raise ConnectionError("the reply is not HTTP") from None

    def _headers(self) -> dict[bytes, bytes]:
        headers = {}
        while line := self._line():
            name, _, value = line.lower().partition(b":")
            headers[name] = value.strip()
        return headers

    def _body(self, headers: dict[bytes, bytes]) -> bytes:
        self._is_kept = headers.get(b"connection") != b"close"
        if headers.get(b"transfer-encoding") != b"chunked":
            return self._exactly(int(headers.get(b"content-length", b"")))
        chunks = []
        while size := int(self._line(), 16):
            chunks.append(self._exactly(size))
            self._line()
        self._headers()  # The trailer.
        return b"".join(chunks)

    def _line(self) -> bytes:
        line = self._reader.readline(_LONGEST_LINE)
        if not line.endswith(b"\r\n"):
            raise ConnectionError("the replica has hung up")
        return line[:-2]

    def _exactly(self, size: int) -> bytes:
        read = self._reader.read(size)
        if len(read) != size:
            raise ConnectionError("the replica has hung up")
        return read
