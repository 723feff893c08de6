"""Finding the installed programs."""

import sys
import sysconfig
from pathlib import Path

from tieline.client import UnavailableError


def program(name: str) -> Path:
    """One of the programs that are installed with this package."""
    # Outside a virtual environment, pip puts them in the system's or the user's scripts folder.
    schemes = sysconfig.get_default_scheme(), sysconfig.get_preferred_scheme("user")
    folders = [
        str(Path(sys.executable).parent),
        *(sysconfig.get_path("scripts", s) for s in schemes),
    ]
    for folder in folders:
        if (path := Path(folder, name)).exists():
            return path
    raise UnavailableError(f"{name} is missing: install Tieline's wheel, or run `make install`")
