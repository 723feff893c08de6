"""Tickets, with which a change takes effect at most once and never after a later one.

See "Repeating a request" in docs/programming.md.
"""

import uuid

from tieline.v1.ticket_pb2 import Ticket


def ticket(mark: str) -> Ticket | None:
    """For one request and all its copies."""
    return Ticket(mark=mark, id=uuid.uuid4().hex) if mark else None
