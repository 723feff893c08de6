"""Telling a worker's own area how the worker is. docs/api.md lists the metrics."""

import hashlib
import hmac
import logging
import sys
import threading
from collections.abc import Callable
from http import HTTPStatus
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer
from typing import Any

from prometheus_client import CONTENT_TYPE_LATEST, Counter, Gauge, Histogram, generate_latest

from tieline.area.worker.config import Monitor
from tieline.client import BadRequestError

log = logging.getLogger(__name__)

JOB_SECONDS = Histogram(
    "tieline_job_seconds",
    "A histogram of solver calls, whose fate is done or dropped.",
    ["kind", "fate"],
    buckets=(0.01, 0.03, 0.1, 0.3, 1, 2, 5, 10, 20, 45, 90, 300),
)
INPUT_READS = Counter("tieline_input_reads", "Jobs whose model the worker did not have in memory.")
SOLVER_STARTS = Counter("tieline_solver_starts", "Solver processes started, the first included.")
SOLVER_MEMORY = Gauge(
    "tieline_solver_resident_memory_bytes", "The memory of a solver's process.", ["priority"]
)
CERTIFICATE_EXPIRY = Gauge(
    "tieline_certificate_expiry_timestamp_seconds",
    "The earliest expiry in the node's chain, authorities included.",
)


class _Server(ThreadingTCPServer):
    """Unlike http.server's own, it does not wait for a name server before it starts."""

    allow_reuse_address = daemon_threads = True
    # Anyone may connect, and a worker that has run out of files cannot start its solver.
    _places = threading.Semaphore(16)

    def verify_request(self, request: object, client_address: object) -> bool:
        return self._places.acquire(blocking=False)

    def finish_request(self, request: Any, client_address: Any) -> None:
        try:
            super().finish_request(request, client_address)
        finally:
            self._places.release()

    def handle_error(self, request: object, client_address: object) -> None:
        """The default prints a traceback among the log's JSON lines."""
        if not isinstance(sys.exception(), ConnectionError):  # A caller may hang up.
            log.exception("a probe could not be answered")


def serve(config: Monitor, obstacle: Callable[[], str | None]) -> None:
    """Serves in the background. `obstacle` says why the worker is not ready, if it is not."""
    token = _read_token(config)

    class Handler(BaseHTTPRequestHandler):
        timeout = 10

        def do_GET(self) -> None:
            authorisation = self.headers.get("Authorization", "").encode()
            match self.path.partition("?")[0]:
                case "/readyz" if reason := obstacle():
                    self._reply(HTTPStatus.SERVICE_UNAVAILABLE, f"{reason}\n".encode())
                case "/healthz" | "/readyz":
                    self._reply(HTTPStatus.OK, b"ok\n")
                case "/metrics" if _opens(authorisation, token.encode()):
                    self._reply(HTTPStatus.OK, generate_latest(), CONTENT_TYPE_LATEST)
                case "/metrics":
                    self._reply(HTTPStatus.UNAUTHORIZED, b"this area's token is required\n")
                case _:
                    self._reply(HTTPStatus.NOT_FOUND, b"not found\n")

        def _reply(self, status: HTTPStatus, body: bytes, kind: str = "text/plain") -> None:
            self.send_response(status)
            self.send_header("Content-Type", kind)
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, *_: object) -> None:
            """Logs nothing, since a line for every probe would swamp the log."""

    host, _, port = config.listen.rpartition(":")
    try:
        server = _Server((host, int(port)), Handler)
    except (OSError, OverflowError) as error:
        raise BadRequestError(f"monitor.listen: {config.listen}: {error}") from None
    threading.Thread(target=server.serve_forever, daemon=True).start()


def _opens(authorisation: bytes, token: bytes) -> bool:
    """Takes the node's own token, or the one whose SHA-256 follows a dot at its end."""
    scheme, _, given = authorisation.partition(b" ")
    digest = b"." + hashlib.sha256(given).hexdigest().encode()
    matches = hmac.compare_digest(given, token), hmac.compare_digest(digest, token[-len(digest) :])
    return scheme == b"Bearer" and any(matches)


def _read_token(config: Monitor) -> str:
    try:
        token = config.token_file.read_text("utf-8-sig").strip()
    except (OSError, ValueError) as error:
        raise BadRequestError(f"monitor.token_file: {error}") from None
    if not token:
        raise BadRequestError(f"monitor.token_file: {config.token_file} is empty")
    return token
