"""Packing an MPS or LP file into the area's file that names it, so the two are one revision."""

import base64
import json
import zlib
from pathlib import Path

from tieline.study.documents import Source
from tieline.study.errors import InputError
from tieline.study.twin_file import with_twin_packed

SOLVER = "model-file"
SUFFIXES = (".lp", ".mps")


def read_area_source(path: Path, *, is_patch: bool = False) -> Source:
    """Read an area's file or a patch on it. Only this reads a `model_file`, and never a worker."""
    source = Source.read(path)
    if b'"twin"' in source.content and "twin" in (document := source.decode()):
        document = with_twin_packed(path, source, document, is_patch=is_patch)
        source = Source(source.name, json.dumps(document).encode())
    if b'"model_file"' not in source.content:
        return source
    document = source.decode()
    if document.get("solver", SOLVER) != SOLVER or "model_file" not in document:
        return source
    name = document["model_file"]
    if not (isinstance(name, str) and name.lower().endswith(SUFFIXES) and Path(name).name == name):
        raise InputError(source.name, "model_file", "must name an .lp or .mps file in its folder")
    if "packed_model" in document:  # It is a copy of what a gateway had.
        _check_same_model(source, document["packed_model"], path.with_name(name))
        return source
    packed = base64.b64encode(zlib.compress(Source.read(path.with_name(name)).content)).decode()
    return Source(source.name, json.dumps(document | {"packed_model": packed}).encode())


def _check_same_model(source: Source, packed: str, beside: Path) -> None:
    try:
        model = unpack(packed)
    except (TypeError, ValueError, zlib.error):
        raise InputError(source.name, "packed_model", "is damaged") from None
    if beside.exists() and Source.read(beside).content != model:
        reason = f"differs from {beside}: remove either this field or that file"
        raise InputError(source.name, "packed_model", reason)


def unpack(packed: str) -> bytes:
    return zlib.decompress(base64.b64decode(packed))
