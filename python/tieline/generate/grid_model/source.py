"""From a file, an archive or a folder to the inventory of the one model in it."""

import bz2
import gzip
import io
import lzma
import zipfile
import zlib
from collections.abc import Callable, Iterator
from pathlib import Path, PurePosixPath

from tieline.generate.grid_model.cgmes import read_cgmes
from tieline.generate.grid_model.inventory import FORMATS, Inventory
from tieline.generate.grid_model.model import Remarks
from tieline.generate.grid_model.raw import read_raw
from tieline.generate.grid_model.ucte import read_ucte
from tieline.study.errors import FieldError

_COMPRESSED: dict[str, Callable[[bytes], bytes]] = {
    ".gz": gzip.decompress,
    ".bz2": bz2.decompress,
    ".xz": lzma.decompress,
}
_UCTE = ".uct", ".ucte"
_IIDM = ".xiidm", ".iidm", ".jiidm", ".biidm", ".xml", ".json"  # pypowsybl's own, read whole
_MOST_NESTED = 4


def read_source(file: Path, remarks: Remarks) -> Inventory:
    try:
        # Each operator's folder may have the same boundary set.
        by_content = {content: name for name, content in [*_files(file)][::-1]}
    except (zipfile.BadZipFile, RuntimeError, EOFError, zlib.error, lzma.LZMAError) as error:
        raise FieldError(f"cannot be unpacked: {error}") from None
    except OSError as error:
        raise FieldError(f"cannot be read: {error.strerror or error}") from None
    files = dict(sorted((name, content) for content, name in by_content.items()))
    found = read_cgmes({name: c for name, c in files.items() if _suffix(name) == ".xml"}, remarks)
    if found.files:
        return found
    if not (models := [name for name in files if _suffix(name) in (".raw", *_UCTE, *_IIDM)]):
        raise FieldError(f"cannot be read: {FORMATS}")
    name, *others = models
    if others:
        raise FieldError(f"has several models, such as {name} and {others[0]}: import one")
    if (suffix := _suffix(name)) == ".raw":
        return read_raw(name, files[name], remarks)
    return read_ucte(name, files[name]) if suffix in _UCTE else Inventory({name: files[name]})


def _suffix(name: str) -> str:
    return PurePosixPath(name).suffix.lower()


def _files(file: Path) -> Iterator[tuple[str, bytes]]:
    """CGMES is often exchanged as a folder or an archive with one archive for each profile."""
    if not file.is_dir():
        yield from _unpacked(file.name, file.read_bytes(), 0)
    for path in sorted(file.rglob("*")):
        name = path.relative_to(file).as_posix()
        if _suffix(name) in (".xml", ".zip", *_COMPRESSED) and _is_shown(name) and path.is_file():
            yield from _unpacked(name, path.read_bytes(), 0)


def _is_shown(name: str) -> bool:
    return not any(part.startswith(".") and part != ".." for part in PurePosixPath(name).parts)


def _unpacked(name: str, content: bytes, depth: int) -> Iterator[tuple[str, bytes]]:
    if depth > _MOST_NESTED:
        raise FieldError(f"is inside more than {_MOST_NESTED} archives", name)
    if (suffix := _suffix(name)) in _COMPRESSED:
        yield from _unpacked(name[: -len(suffix)], _COMPRESSED[suffix](content), depth + 1)
    elif suffix == ".zip" or (not depth and zipfile.is_zipfile(io.BytesIO(content))):
        with zipfile.ZipFile(io.BytesIO(content)) as archive:
            for member in archive.infolist():
                if not member.is_dir() and _is_shown(member.filename):
                    path = PurePosixPath(name, member.filename.lstrip("/"))
                    yield from _unpacked(str(path), archive.read(member), depth + 1)
    else:
        yield name, content
