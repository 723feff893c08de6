"""An external program, as a worker's own configuration names it, and one call of it."""

import os
import shlex
import shutil
import subprocess
import sys
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Self

from pydantic import BaseModel, Field

from tieline.common.engine_error import EngineError
from tieline.common.time_limit import interrupted_if_hung

SOLVER = "program"  # what an area's file has as its `solver`, if only the program can read it

_SUPERVISOR = Path(__file__).with_name("supervisor.py")
_SHOWN_OUTPUT_BYTES = 1500
_LARGEST_ANSWER_BYTES = 256 << 20


class ExternalProgram(BaseModel):
    """No file that is loaded at a gateway can name one."""

    command: list[str] = Field(min_length=1)
    folder: str = "."  # in which it runs
    time_limit_s: float = Field(default=60.0, gt=0, allow_inf_nan=False)

    def as_solver(self) -> str:
        """The program as one string, which a worker passes on in place of a solver's name."""
        return self.model_dump_json()

    @classmethod
    def from_solver(cls, solver: str) -> Self | None:
        return cls.model_validate_json(solver) if solver.startswith("{") else None

    def fault(self) -> str:
        """Why the program cannot be started, or nothing."""
        name = self.command[0]
        path = Path(self.folder, name) if "/" in name else name
        if Path(self.folder).is_dir() and shutil.which(path):
            return ""
        return f"{name!r} is not a program that can be run in {self.folder}"

    def call(self, verb: str, request: bytes) -> bytes:
        """Run `COMMAND VERB REQUEST ANSWER`, and return the answer or raise EngineError."""
        output = bytearray()
        with TemporaryDirectory(prefix="tieline-engine-", ignore_cleanup_errors=True) as folder:
            Path(folder, "request.json").write_bytes(request)
            try:
                return self._run(verb, Path(folder), output)
            except (EngineError, OSError) as error:
                last_output = output.decode(errors="replace").strip()
                raise EngineError(
                    f"`{shlex.join([*self.command, verb])}`: {error}."
                    + (f" Its output ended with:\n{last_output}" if last_output else "")
                ) from None

    def _run(self, verb: str, folder: Path, output: bytearray) -> bytes:
        answer = folder / "answer.json"
        words = [*self.command, verb, str(folder / "request.json"), str(answer)]
        with (
            subprocess.Popen(
                [sys.executable, "-IS", _SUPERVISOR, folder, str(os.getpgrp()), *words],
                cwd=self.folder,
                env=os.environ | {"TMPDIR": str(folder)},
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                process_group=0,
            ) as supervisor,
            interrupted_if_hung(self.time_limit_s),
        ):
            assert supervisor.stdout
            while chunk := os.read(supervisor.stdout.fileno(), 1 << 16):
                output[:] = (output + chunk)[-_SHOWN_OUTPUT_BYTES:]
            if failure := (folder / "status").read_text():
                raise EngineError(f"the engine {failure}")
            if not answer.is_file():
                raise EngineError("the engine wrote no answer")
            if answer.stat().st_size > _LARGEST_ANSWER_BYTES:
                raise EngineError(f"the answer has over {_LARGEST_ANSWER_BYTES >> 20} MiB")
            return answer.read_bytes()
