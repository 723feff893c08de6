"""Tieline for a script or a notebook. docs/programming.md describes it.

pandas, matplotlib and the solvers are imported only by the methods that use them.
"""

from tieline.api.client import Client, RefusedError
from tieline.api.schedule import Schedule
from tieline.client import BadRequestError, UnavailableError

__all__ = ["BadRequestError", "Client", "RefusedError", "Schedule", "UnavailableError"]
