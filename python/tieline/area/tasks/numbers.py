"""The numbers of a task, on some of which a solver's loops would never end."""

import numpy as np
from google.protobuf.message import Message

from tieline.common.engine_error import EngineError
from tieline.v1.border_pb2 import Terms


def check_numbers(message: Message, path: str = "") -> None:
    """Nothing may be NaN. Terms must also be finite, and convex."""
    for field, value in message.ListFields():
        if isinstance(value, Message):
            check_numbers(value, f"{path}{field.name}.")
        elif field.type == field.TYPE_DOUBLE:
            numbers = np.array(value, dtype=float, ndmin=1)
            bad = ~np.isfinite(numbers) if isinstance(message, Terms) else np.isnan(numbers)
            if field.name.endswith("_weights"):
                bad |= numbers < 0
            if bad.any():
                raise EngineError(
                    f"the coordinator sent a task whose {path}{field.name} has {numbers[bad][0]}"
                )
