"""A solver whose import, like NumPy's, turns an interrupt into an ImportError.

It takes as long as a file named `loading` is in the worker's SLOW_TO_LOAD folder.
"""

import os
import time
from pathlib import Path

_FOLDER = Path(os.environ["SLOW_TO_LOAD"])

try:
    (_FOLDER / "begun").touch()
    while (_FOLDER / "loading").exists():
        time.sleep(0.01)
except KeyboardInterrupt:
    raise ImportError("the import was interrupted") from None


class SlowToLoad:
    """Only a name for the worker's file."""
