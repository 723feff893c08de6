"""A plan's note of the files for which it was negotiated, by which an update knows them again.

A valid plan may be far from the best once a file has changed, and a wide gap would hide that.
The note stays in the area, as the plan does.
"""

import re
from copy import copy
from hashlib import sha256

from tieline.v1.worker_pb2 import GetInputsResponse

_NOTE = re.compile(rb',"x-files":"\w+"')


def files_note(message: GetInputsResponse, ahead: list[int], *, levels_give_way: bool) -> bytes:
    """The coordinator compares the grid, and the validator judges the plan against the past.
    `ahead` has the periods of measurements, since one that comes due changes the problem."""
    files = copy(message)
    files.ClearField("brief")
    files.ClearField("base_plan_json")
    files.ClearField("rolled_from_plan_json")
    digest = sha256(files.SerializeToString(deterministic=True) + bytes([levels_give_way]))
    digest.update(b"".join(b"%d," % period for period in ahead))
    return b',"x-files":"%b"' % digest.hexdigest()[:32].encode()


def with_files_note(plan_json: bytes, note: bytes) -> bytes:
    """Replaces any that the plan has from an earlier run."""
    return _NOTE.sub(b"", plan_json).rstrip().removesuffix(b"}") + note + b"}"
