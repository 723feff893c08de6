"""Puts the daemon into the wheel that `make wheel` builds. Other builds are left as they are."""

import os
import platform
import sys
from typing import Any

from hatchling.builders.hooks.plugin.interface import BuildHookInterface


class DaemonHook(BuildHookInterface):
    def initialize(self, version: str, build_data: dict[str, Any]) -> None:
        if not (daemon := os.environ.get("TIELINE_DAEMON")):
            return
        if sys.platform != "linux":
            raise RuntimeError("Tieline runs on Linux only")
        # pip installs a wheel's scripts beside the `tieline` command.
        build_data["shared_scripts"] = {daemon: "tielined"}
        build_data["shared_data"] = {"deploy/systemd": "share/tieline/systemd"}
        # The daemon is linked statically, so it needs no particular Python or C library.
        machine = platform.machine()
        build_data["tag"] = f"py3-none-manylinux_2_17_{machine}"
        build_data["pure_python"] = False
