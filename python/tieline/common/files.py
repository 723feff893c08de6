"""Files that several commands and nodes may use at once."""

import errno
import fcntl
import json
import os
import secrets
import stat
from collections.abc import Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext, suppress
from pathlib import Path

from tieline.common import changed


def write(path: Path, content: bytes, mode: int = 0o644, *, noted: bool = True) -> None:
    """Replaces a file all at once, and returns when the new one would outlast a power cut.

    Unless the write is `noted`, the command may still say that it has changed nothing.
    """
    new_folders = [folder for folder in path.parents if not folder.exists()]
    path.parent.mkdir(parents=True, exist_ok=True)
    partial = path.with_name(f".{path.name}.{os.getpid()}.partial")
    with open(partial, "wb", opener=lambda name, flags: os.open(name, flags, mode)) as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    differs = not path.is_file() or path.read_bytes() != content
    partial.replace(path)
    if differs and noted:
        changed.note()
    for named in (path, *new_folders):
        _sync_folder(named.parent)


def rename(path: Path, name: str) -> None:
    """Renames a file within its folder, and returns when that would outlast a power cut."""
    path.replace(path.with_name(name))
    _sync_folder(path.parent)


def remove(path: Path) -> None:
    """Deletes a file, and returns when that would outlast a power cut."""
    path.unlink()
    _sync_folder(path.parent)


def _sync_folder(folder: Path) -> None:
    try:
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)
    except OSError as error:
        # A drop box cannot be opened, and some network file systems sync only files.
        if error.errno not in (errno.EACCES, errno.EINVAL):
            raise


def write_json(path: Path, document: object) -> None:
    write(path, json.dumps(document, indent=2).encode() + b"\n")


@contextmanager
def locked(path: Path) -> Iterator[None]:
    """Waits for the lock that `path` stands for. It is released if this process dies."""
    with path.open("a") as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        yield


@contextmanager
def locked_folder(folder: Path) -> Iterator[None]:
    """The same for a folder, in which it leaves no file unless the file system needs one."""
    descriptor = os.open(folder, os.O_RDONLY | os.O_DIRECTORY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX)
        except OSError:  # NFS locks only what is open for writing.
            with locked(folder / ".lock"):
                yield
        else:
            yield
    finally:
        os.close(descriptor)


@contextmanager
def replacing(path: Path, *, private: bool = False) -> Iterator[Path]:
    """Gives a name to write to. That file takes the place of `path` once it is complete.

    It keeps the old file's permissions, unless it is private and they would let everybody read it.
    """
    partial = path.with_name(f".{secrets.token_hex(8)}.partial")
    try:
        partial.touch(0o600 if private else 0o666)
        with suppress(FileNotFoundError):
            mode = stat.S_IMODE(path.stat().st_mode)
            if not (private and mode & stat.S_IROTH):
                partial.chmod(mode)
        yield partial
        partial.replace(path)
        changed.note()
    except OSError as error:
        raise OSError(error.errno, error.strerror, str(path)) from None
    finally:
        partial.unlink(missing_ok=True)


def replacing_output(path: Path, *, private: bool = False) -> AbstractContextManager[Path]:
    """The same for a file that an option names, which may be a link, a pipe or a terminal."""
    is_stream = str(path).startswith(("/dev/std", "/dev/fd/", "/proc/"))
    if is_stream or (path.exists() and not path.is_file()):
        return nullcontext(path)
    return replacing(path.resolve(), private=private)
