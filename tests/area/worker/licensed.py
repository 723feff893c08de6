"""A scripted solver whose import slowly takes a licence: a file in the worker's LICENCES folder."""

import os
import time
from pathlib import Path

from tests.area.worker.scripted import Scripted

time.sleep(0.5)
(Path(os.environ["LICENCES"]) / f"licence-{os.getpid()}").touch()


class Licensed(Scripted):
    """Only a name for the worker's file."""
