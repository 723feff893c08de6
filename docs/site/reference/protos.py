"""The definitions in proto/ with their comments, which the generated code lacks."""

import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from tempfile import NamedTemporaryFile
from typing import Any

from google.protobuf.descriptor_pb2 import FileDescriptorSet, MethodDescriptorProto

ROOT = Path(__file__).parents[3]
PACKAGE = ".tieline.v1."
FOR_NODES = "BorderService", "WorkerService", "TakeQuestion", "AnswerQuestion", "ExchangeCards"


class Protos:
    """Each service, call, message, enumeration and field, by its dotted name."""

    def __init__(self) -> None:
        self.parts: dict[str, Any] = {}
        self.comments: dict[str, str] = {}
        self.files: dict[str, str] = {}
        for file in _compiled().file:
            comments = {(*at.path,): at.leading_comments for at in file.source_code_info.location}
            for name, path, part in _named_parts(file, "", ()):
                self.parts[name] = part
                self.comments[name] = " ".join(comments.get(path, "").split())
                self.files[name] = f"proto/{file.name}"

    def users_calls(self) -> dict[str, list[MethodDescriptorProto]]:
        """By service, without those that only nodes make."""
        return {
            name: [call for call in part.method if call.name not in FOR_NODES]
            for name, part in self.parts.items()
            if hasattr(part, "method") and name not in FOR_NODES
        }


def _named_parts(
    parent: Any, prefix: str, path: tuple[int, ...]
) -> Iterator[tuple[str, tuple[int, ...], Any]]:
    """Each with its dotted name, and the path by which protoc gives its comment."""
    kinds = "message_type", "nested_type", "enum_type", "field", "service", "method"
    for kind, parts in parent.ListFields():
        for k, part in enumerate(parts if kind.name in kinds else ()):
            yield prefix + part.name, (*path, kind.number, k), part
            yield from _named_parts(part, f"{prefix}{part.name}.", (*path, kind.number, k))


def _compiled() -> FileDescriptorSet:
    sources = sorted(str(path.relative_to(ROOT)) for path in ROOT.glob("proto/tieline/v1/*.proto"))
    with NamedTemporaryFile() as out:
        protoc = [sys.executable, "-m", "grpc_tools.protoc", "-Iproto", "--include_source_info"]
        subprocess.run([*protoc, f"-o{out.name}", *sources], cwd=ROOT, check=True)
        return FileDescriptorSet.FromString(out.read())
