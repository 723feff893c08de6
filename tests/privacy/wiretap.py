"""A proxy that stands on the border with both sides' keys, and records what crosses, decrypted."""

import asyncio
import ssl
import threading
from collections import defaultdict
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

import hpack
from hyperframe import frame as http2
from tieline.operations.cluster import Cluster

_PREFACE = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"
_FRAME_HEADER_BYTES = 9


@dataclass
class Connection:
    """One of an area's connections: the bytes that left it, and those that came in."""

    area: str
    sent: bytearray = field(default_factory=bytearray)
    received: bytearray = field(default_factory=bytearray)

    def calls(self) -> Iterator[tuple["Half", "Half"]]:
        """Each request, with as much of its response as there was."""
        assert _PREFACE.startswith(self.sent[: len(_PREFACE)]), "this is not HTTP/2"
        responses = _streams(self.received)
        for stream, request in _streams(self.sent[len(_PREFACE) :]).items():
            yield request, responses[stream]


@dataclass
class Half:
    """A request or a response. Its headers include any trailers."""

    headers: list[tuple[str, str]] = field(default_factory=list)
    body: bytes = b""


class Wiretap:
    """Listens for each area's gateway at `addresses[area]`, and dials the coordinator as it."""

    def __init__(self, cluster: Cluster) -> None:
        self.connections: list[Connection] = []
        self._cluster = cluster
        self._coordinator = cluster.replicas(None)[0]
        self._loop = asyncio.new_event_loop()
        self._servers = {a: self._loop.run_until_complete(self._listen(a)) for a in cluster.areas}
        self.addresses = {
            area: f"{cluster.host}:{server.sockets[0].getsockname()[1]}"
            for area, server in self._servers.items()
        }
        self._thread = threading.Thread(target=self._loop.run_forever)
        self._thread.start()

    def close(self) -> None:
        """Call it once the cluster is down."""
        asyncio.run_coroutine_threadsafe(self._drain(), self._loop).result()
        self._loop.call_soon_threadsafe(self._loop.stop)
        self._thread.join()
        self._loop.close()

    async def _drain(self) -> None:
        for server in self._servers.values():
            server.close()
        await asyncio.gather(*asyncio.all_tasks() - {asyncio.current_task()})

    async def _listen(self, area: str) -> asyncio.Server:
        host, port = str(self._coordinator.api).split(":")
        as_coordinator = _tls(ssl.PROTOCOL_TLS_SERVER, self._coordinator.folder)
        as_gateway = _tls(ssl.PROTOCOL_TLS_CLIENT, self._cluster.replicas(area)[0].folder)
        as_gateway.load_verify_locations(self._cluster.organisation(None) / "ca.pem")

        async def relay(from_area: asyncio.StreamReader, to_area: asyncio.StreamWriter) -> None:
            with suppress(OSError):  # The coordinator is down.
                reader, writer = await asyncio.open_connection(host, port, ssl=as_gateway)
                self.connections.append(connection := Connection(area))
                await asyncio.gather(
                    _copy(_chunks(from_area), writer, connection.sent),
                    _copy(_chunks(reader), to_area, connection.received),
                )
            to_area.close()

        return await asyncio.start_server(relay, host, 0, ssl=as_coordinator)


def _tls(side: int, node_folder: Path) -> ssl.SSLContext:
    context = ssl.SSLContext(side)
    context.load_cert_chain(node_folder / "node.pem", node_folder / "node.key")
    context.set_alpn_protocols(["h2"])
    return context


async def _chunks(reader: asyncio.StreamReader) -> AsyncIterator[bytes]:
    while chunk := await reader.read(2**16):
        yield chunk


async def _copy(chunks: AsyncIterator[bytes], writer: asyncio.StreamWriter, log: bytearray) -> None:
    with suppress(OSError):
        async for chunk in chunks:
            log += chunk
            writer.write(chunk)
    writer.close()


def _streams(wire: bytearray) -> dict[int, Half]:
    """Undoes the framing, and the Huffman code that would hide a header from a search."""
    streams: dict[int, Half] = defaultdict(Half)
    decoder, block = hpack.Decoder(), b""
    for frame in _frames(memoryview(bytes(wire))):
        if isinstance(frame, http2.DataFrame):
            streams[frame.stream_id].body += frame.data
        elif isinstance(frame, http2.HeadersFrame | http2.ContinuationFrame):
            block += frame.data
            if "END_HEADERS" in frame.flags:
                streams[frame.stream_id].headers += [
                    (str(n), str(v)) for n, v in decoder.decode(block)
                ]
                block = b""
    return streams


def _frames(wire: memoryview) -> Iterator[http2.Frame]:
    while len(wire) >= _FRAME_HEADER_BYTES:
        frame, length = http2.Frame.parse_frame_header(wire[:_FRAME_HEADER_BYTES], strict=True)
        body, wire = wire[_FRAME_HEADER_BYTES:][:length], wire[_FRAME_HEADER_BYTES + length :]
        if len(body) == length:
            frame.parse_body(body)
            yield frame
