"""Giving the areas of a generated study twins."""

import json
import zlib
from copy import deepcopy
from pathlib import Path

import numpy as np
from tieline.study.documents import write_json
from tieline.study.twin_file import RELAXATION

APPROXIMATE = "approximate"


def add_twins(study: Path, kind: str, seed: int) -> None:
    """An approximate twin's costs are 5 to 10% off in each area, and 7% more for each unit."""
    for path in sorted(study.glob("areas/*.json")):
        area, twin = json.loads(path.read_bytes()), path.with_suffix(".twin.json")
        if kind == APPROXIMATE:
            random = np.random.default_rng([seed, zlib.crc32(path.stem.encode())])
            bias = 1 + random.choice([-1, 1]) * random.uniform(0.05, 0.1)
            for unit in (spoilt := deepcopy(area))["thermal_generators"].values():
                factor = bias * (1 + 0.07 * random.standard_normal())
                for point in unit["piecewise_production"] + unit["startup"]:
                    point["cost"] *= factor
            write_json(twin, spoilt)
        # The other bytes stay as they are, so that the study keeps its best known cost.
        named = json.dumps(twin.name if kind == APPROXIMATE else RELAXATION).encode()
        before, _, after = path.read_bytes().rpartition(b"}")
        path.write_bytes(b'%b, "twin": %b}%b' % (before, named, after))
