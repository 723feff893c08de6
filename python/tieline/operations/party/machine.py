"""What a machine needs besides certificates: a user, a store, and systemd's units and timer."""

import hashlib
import json
import os
import pwd
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from tieline.area.worker.config import WorkerConfig
from tieline.client import BadRequestError
from tieline.common import files
from tieline.operations.party.enrolment import UNITS_FOLDER, Grant, accept
from tieline.operations.programs import program

_USER = "tieline"
_SHIPPED_UNITS = Path(sys.prefix, "share/tieline/systemd")
_INSTALLED_UNITS = Path("/etc/systemd/system")
_SHIPPED_PREFIX = "/opt/tieline/.venv"


@dataclass(frozen=True)
class Machine:
    """The folder under which a machine's nodes have theirs."""

    root: Path

    def folder_of(self, node: str) -> Path:
        """Its name is also the unit's instance, so it must need no escaping."""
        return self.root / re.sub(r"[^A-Za-z0-9_.-]", "_", node)

    def install(self, folder: Path, grant: Grant, settings: dict[str, object]) -> None:
        """Keeps no settings with which the node could not start, or a misspelt one would stay."""
        config = folder / "node.json"
        before = config.read_bytes() if config.exists() else None
        accept(folder, grant, **settings)
        try:
            if grant.role == "worker":
                WorkerConfig.read(config)
            else:
                _run(program("tielined"), "check", config)
        except BaseException:
            if before is None:
                config.unlink()
            else:
                files.write(config, before)
            raise

    def found_store(self, folder: Path) -> None:
        if not (folder / "data/member").exists():  # An interrupted enrolment may have left it.
            _run(program("tielined"), "init", folder / "node.json")


@contextmanager
def under_systemd() -> Iterator[Machine]:
    """Adds the user and the units, unless they are there, and acts as that user meanwhile."""
    if os.geteuid() != 0 or not shutil.which("systemctl"):
        raise BadRequestError("run this as root on a machine with systemd, or give --dir")
    if not _SHIPPED_UNITS.is_dir():
        raise BadRequestError(f"{_SHIPPED_UNITS}: is missing: install the wheel, or give --dir")
    if all(user.pw_name != _USER for user in pwd.getpwall()):
        _run("useradd", "--system", "--home-dir", UNITS_FOLDER, "--create-home", _USER)
    for unit in _SHIPPED_UNITS.iterdir():
        if not (installed := _INSTALLED_UNITS / unit.name).exists():
            text = unit.read_text().replace(_SHIPPED_PREFIX, sys.prefix)
            files.write(installed, text.encode())
    _run("systemctl", "daemon-reload")
    user = pwd.getpwnam(_USER)
    # useradd leaves a folder that it finds, such as a disk's mount point, to its owner.
    UNITS_FOLDER.mkdir(exist_ok=True)
    if UNITS_FOLDER.stat().st_uid == 0:
        os.chown(UNITS_FOLDER, user.pw_uid, user.pw_gid)
    os.setegid(user.pw_gid)
    os.seteuid(user.pw_uid)
    try:
        yield Machine(UNITS_FOLDER)
    finally:
        os.seteuid(0)
        os.setegid(0)


def start_units(folders: list[Path]) -> None:
    """Starts the nodes now and at every boot."""
    kinds = ("worker" if _is_worker(folder) else "replica" for folder in folders)
    units = [f"tieline-{kind}@{folder.name}" for kind, folder in zip(kinds, folders, strict=True)]
    _run("systemctl", "enable", "--now", "--no-block", *units)


def start_command(folder: Path) -> list[str]:
    """What runs a node in the foreground."""
    words = ["tieline", "worker"] if _is_worker(folder) else ["tielined", "serve"]
    return [*words, str(folder / "node.json")]


def renewal_command(party: Path) -> list[str]:
    return [str(program("tieline")), "party", "renew", str(party.resolve())]


def schedule_renewal(party: Path) -> None:
    """Has systemd renew what is due every day, as the present user, whether logged in or not."""
    name = f"tieline-renew-{hashlib.sha256(bytes(party.resolve())).hexdigest()[:8]}"
    command = " ".join(map(_quoted, renewal_command(party)))
    header = "[Unit]\nDescription=Renew Tieline's certificates\n"
    service, timer = (party.resolve() / f"{name}.{kind}" for kind in ("service", "timer"))
    files.write(service, f"{header}[Service]\nType=oneshot\nExecStart={command}\n".encode())
    daily = "[Timer]\nOnCalendar=daily\nPersistent=true\n[Install]\nWantedBy=timers.target\n"
    files.write(timer, (header + daily).encode())
    scope = "--user" if os.geteuid() else "--system"
    _run("systemctl", scope, "daemon-reload")  # This fails first if systemd is not running.
    if os.geteuid():
        _run("loginctl", "enable-linger")
    _run("systemctl", scope, "link", service)
    _run("systemctl", scope, "enable", "--now", timer)


def _is_worker(folder: Path) -> bool:
    return "role" not in json.loads((folder / "node.json").read_bytes())


def _quoted(word: str) -> str:
    """As systemd.service(5) reads a command line."""
    return json.dumps(word, ensure_ascii=False).replace("%", "%%").replace("$", "$$")


def _run(*words: str | Path) -> None:
    try:
        subprocess.run(words, check=True, capture_output=True, text=True)
    except FileNotFoundError:
        raise BadRequestError(f"{words[0]} is not installed") from None
    except subprocess.CalledProcessError as error:
        raise BadRequestError(f"{Path(words[0]).name}: {error.stderr.strip()}") from None
