"""The note in which a plan keeps its area's multipliers from the joint dispatch.

They decide the price of every bus, which the end prices alone do not.
"""

import numpy as np
from pydantic_core import from_json, to_json

from tieline.common.arrays import Floats
from tieline.v1.border_pb2 import Brief

_NOTE = "x-joint_multipliers"


def with_multipliers(plan_json: bytes, brief: Brief, multipliers: Floats) -> bytes:
    """A plan that a later run keeps has the note too, so it names its run."""
    return to_json(from_json(plan_json) | {_NOTE: {"run": brief.run, "rows": multipliers.tolist()}})


def noted_multipliers(plan_json: bytes, brief: Brief) -> Floats | None:
    """[tie and then market flow, open period], if this run has noted them."""
    note = from_json(plan_json).get(_NOTE)
    return np.array(note["rows"], float) if note and note["run"] == brief.run else None
