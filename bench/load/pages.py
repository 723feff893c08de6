"""Stand-ins for many open control-room pages."""

import asyncio
import multiprocessing
import statistics
import time
from collections.abc import Iterator
from contextlib import contextmanager
from multiprocessing.connection import Connection
from pathlib import Path
from urllib.parse import urlsplit

from tieline.client import Access, ControlRoom
from tieline.operations.cluster import Cluster
from tieline.v1.control_room_pb2 import GetHealthResponse


async def poll(link: str, procedure: str, delay_s: float, waits_s: list[float]) -> None:
    """Makes one of a page's two repeated calls, as a browser would."""
    at = urlsplit(link)
    request = (
        f"POST /tieline.v1.ControlRoomService/{procedure} HTTP/1.1\r\nHost: {at.netloc}\r\n"
        f"Authorization: Bearer {at.fragment.removeprefix('login=')}\r\n"
        "Accept-Encoding: gzip\r\nContent-Length: 2\r\n\r\n{}"
    )
    await asyncio.sleep(delay_s)
    reader, writer = await asyncio.open_connection(at.hostname, at.port)
    while True:
        asked = time.monotonic()
        writer.write(request.encode())
        head = await reader.readuntil(b"\r\n\r\n")
        if b"chunked" in head:
            await reader.readuntil(b"\r\n0\r\n\r\n")
        else:
            await reader.readexactly(int(head.partition(b"Content-Length:")[2].split()[0]))
        assert head.startswith(b"HTTP/1.1 200"), head
        waits_s.append(time.monotonic() - asked)
        await asyncio.sleep(1)


def browse(links: list[str], pages: int, parent: Connection) -> None:
    """Keeps the pages open until the parent says stop, and reports how long each call took."""

    async def until_told(waits_s: list[float]) -> None:
        async with asyncio.TaskGroup() as group:
            polls = [
                group.create_task(poll(links[page % len(links)], call, page / pages, waits_s))
                for page in range(pages)
                for call in ("GetOverview", "GetHealth")
            ]
            await asyncio.to_thread(parent.recv)
            for task in polls:
                task.cancel()

    waits_s: list[float] = []
    asyncio.run(until_told(waits_s))
    parent.send(waits_s)


def links_to_leader(cluster: Path) -> list[str]:
    """A login for the dispatcher and for each area, all at the replica that runs the rounds."""
    access = Access.open(cluster)
    with ControlRoom(access.endpoint()) as room:
        leading = GetHealthResponse.Replica.STATE_LEADING
        url = next(r.page_url for r in room.health().replicas if r.state == leading)
    links: list[str] = []
    for party in map(Cluster.open(cluster).organisation, [None, *access.areas]):
        with ControlRoom(Access.open(party).endpoint()) as room:
            links += (link for link in room.login().links if link.startswith(url))
    return links


@contextmanager
def browsing(cluster: Path, pages: int) -> Iterator[dict[str, float]]:
    """Keeps the pages open in a process of their own. Afterwards the figures have their waits."""
    context, figures = multiprocessing.get_context("spawn"), dict[str, float]()
    ours, theirs = context.Pipe()
    arguments = links_to_leader(cluster), pages, theirs
    context.Process(target=browse, args=arguments, daemon=True).start()
    theirs.close()
    yield figures
    ours.send("stop")
    waits_ms = [round(1000 * wait_s) for wait_s in ours.recv()] or [0]
    figures |= {"median_wait_ms": statistics.median(waits_ms), "worst_wait_ms": max(waits_ms)}
