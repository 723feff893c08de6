"""A stand-in for a gateway's replica: the Connect protocol over mutual TLS."""

import json
import socket
import ssl
import threading
from contextlib import suppress
from http.server import BaseHTTPRequestHandler
from socketserver import ThreadingTCPServer

from tieline.client import Credentials
from tieline.operations.party.party import Party
from tieline.v1 import worker_pb2


class RefusedError(Exception):
    """Its arguments are a code and a message."""


class HttpServer(ThreadingTCPServer):
    """Serves the methods of `service`. A worker's credentials for it are in `folder`."""

    daemon_threads = True

    def __init__(self, folder, service):
        party = Party.found(folder / "party", "north", ["127.0.0.1"])
        party.enrol(own := folder / "server", "gateway", "north-gateway-0")
        party.enrol(folder, "worker", "client")
        self.client = Credentials(folder / "ca.pem", folder / "node.pem", folder / "node.key")
        self.service, self.connections = service, []
        self.tls = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH, cafile=self.client.ca)
        self.tls.verify_mode = ssl.CERT_REQUIRED
        self.tls.load_cert_chain(own / "node.pem", own / "node.key")
        super().__init__(("127.0.0.1", 0), _Handler)
        self.address = f"127.0.0.1:{self.server_address[1]}"
        threading.Thread(target=self.serve_forever, args=[0.02], daemon=True).start()

    def finish_request(self, request, client_address):
        request.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with (
            suppress(OSError),
            self.tls.wrap_socket(request, True, do_handshake_on_connect=False) as secure,
        ):
            self.connections.append(secure)
            secure.do_handshake()
            super().finish_request(secure, client_address)

    def hang_up(self):
        for connection in self.connections:
            with suppress(OSError):
                socket.socket.shutdown(connection, socket.SHUT_RDWR)

    def close(self):
        self.shutdown()
        self.server_close()
        self.hang_up()


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: HttpServer

    def do_POST(self):
        method = self.path.rpartition("/")[2]
        body = self.rfile.read(int(self.headers["Content-Length"]))
        request = getattr(worker_pb2, f"{method}Request").FromString(body)
        try:
            status, reply = 200, getattr(self.server.service, method)(request).SerializeToString()
        except RefusedError as error:
            code, message = error.args
            status, reply = 400, json.dumps({"code": code, "message": message}).encode()
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    def log_message(self, *_):
        pass
