"""Tieline: independent grid operators agree on one jointly cheapest schedule.

from tieline import Client

schedule = Client("cluster").run()
print(schedule.flows)
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from tieline.api import BadRequestError, Client, RefusedError, Schedule, UnavailableError

__all__ = ["BadRequestError", "Client", "RefusedError", "Schedule", "UnavailableError"]


def __getattr__(name: str) -> object:
    """Every command and worker imports this package, and must not pay for what it does not use."""
    if name not in __all__:
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
    return getattr(import_module("tieline.api"), name)
