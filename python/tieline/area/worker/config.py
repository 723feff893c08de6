"""A worker's configuration file. docs/runbook.md explains each field."""

import json
import math
from functools import partial
from pathlib import Path
from typing import Self

from pydantic import BaseModel, Field, ValidationError

from tieline.client import BadRequestError, Credentials, Endpoint
from tieline.client.trust import FILE, Trust
from tieline.common.known_fields import COMMENT_PREFIX, dotted, unknown_fields
from tieline.external.program import ExternalProgram
from tieline.v1.border_pb2 import Answer

# Our own solvers wait for nothing but the machine.
_IDLE_LIMIT_S = 5.0


def share_of_floor(answer: Answer) -> float:
    """How much of `solve_floor_s` an answer takes at least."""
    if answer.no_solver_call or answer.source == Answer.SOURCE_TWIN:
        return 0
    return 0.1 if answer.source == Answer.SOURCE_REDISPATCH else 1


class Tls(BaseModel):
    """The worker's certificate and key, its area's authority, and the area's trust.json."""

    cert: Path
    key: Path
    ca: Path
    trust: Path | None = None


class Monitor(BaseModel):
    """Where to serve probes and metrics."""

    listen: str = Field(pattern=r":\d{1,5}$")
    token_file: Path


class WorkerConfig(BaseModel):
    """All that a worker knows: it learns its area's data from the gateway."""

    # Reaches the gateways at other addresses than the trust file's. The gain was not measured. It
    # is off because the worker then does not avoid a gateway whose certificate has been revoked.
    # Set it only if the trust file's addresses do not work from here, as behind a proxy. No journal
    # entry covers it, but docs/runbook.md does.
    gateways: list[str] = Field(default_factory=list)
    tls: Tls
    # Serves probes and metrics. The gain was not measured. It is off because it opens a port with
    # plain HTTP, and solve times and memory reveal the size of the model. Turn it on where a
    # supervisor or Prometheus watches the worker from a trusted network. See journal/monitoring.md.
    monitor: Monitor | None = None
    solver: str = "default"
    # Plans with the operator's own engine, in any language. The gain was not measured. It is off
    # because it needs such a program, which returns only whole plans: with Egret in one of three
    # RTS-GMLC areas, the aim of four calls and 0.5% was missed on two of four days. Set it if the
    # built-in solver cannot model the area. See journal/connecting-engines.md.
    program: ExternalProgram | None = None
    warm_runs: int = Field(default=3, ge=1)
    # Has no effect. Workers' files that were written with it must still open.
    beacons: Path | None = None
    # Makes every call last at least this long, to imitate a slow solver. It gains nothing and only
    # slows runs, so it is off. Set it to try a deadline or a failover with a slow area.
    # journal/earlier-figures.md has such trials, under "A slow area".
    solve_floor_s: float = Field(default=0.0, ge=0, allow_inf_nan=False)
    # Gives the area its own relaxation as a twin, to which that floor does not apply. It is for
    # trials, and so off: an operator names its twin in the area's file. See journal/twins.md.
    twin: bool = False
    # Replaces a solver that has stopped working. A run whose solver was held as if in a deadlock
    # committed in 7.9 s, where it had been refused at its deadline of 20 s. For the calls of an
    # operator's solver it is off, because a wait for a licence server looks just the same. Set it
    # above the longest such wait, if that is known. See journal/stalls.md.
    idle_limit_s: float | None = Field(default=None, ge=1)

    @classmethod
    def read(cls, path: Path) -> Self:
        """Relative paths in the file start from its folder."""
        try:
            document = json.loads(path.read_bytes(), object_pairs_hook=partial(_members, path))
            for fault in unknown_fields(cls, document):
                raise BadRequestError(f"{path}: {dotted(fault.path)}: {fault.reason}")
            config = cls.model_validate(document)
        except OSError as error:
            raise BadRequestError(f"{path}: {error.strerror}") from None
        except (json.JSONDecodeError, UnicodeDecodeError) as error:
            raise BadRequestError(f"{path}: is not valid JSON: {error}") from None
        except ValidationError as errors:
            first = errors.errors()[0]
            field = ".".join(map(str, first["loc"])) or "the document"
            raise BadRequestError(f"{path}: {field}: {first['msg']}") from None
        config.tls = Tls(**{name: path.parent / file for name, file in config.tls if file})
        if not config.gateways and not config.tls.trust:
            raise BadRequestError(f"{path}: tls.trust: is required, unless there are gateways")
        if config.tls.trust and config.tls.trust.name != FILE:
            raise BadRequestError(f"{path}: tls.trust: must be a file named {FILE}")
        if program := config.program:
            if config.solver != "default":
                raise BadRequestError(f"{path}: solver: cannot be given together with program")
            program.folder = str((path.parent / program.folder).absolute())
            if reason := program.fault():
                raise BadRequestError(f"{path}: program.command: {reason}")
            config.solver = program.as_solver()
        if config.monitor:
            config.monitor.token_file = path.parent / config.monitor.token_file
        return config

    def idle_limit(self) -> float:
        """An operator's solver may be waiting for a licence or a server, for all that we know."""
        return self.idle_limit_s or (math.inf if ":" in self.solver else _IDLE_LIMIT_S)

    def endpoint(self) -> Endpoint:
        credentials = Credentials(self.tls.ca, self.tls.cert, self.tls.key)
        if not self.gateways and self.tls.trust:
            return Trust.read(self.tls.trust.parent).own.endpoint(credentials)
        return Endpoint({address: address for address in self.gateways}, credentials)


def _members(path: Path, pairs: list[tuple[str, object]]) -> dict[str, object]:
    """json would let the later of two equal keys override the earlier."""
    members: dict[str, object] = {}
    for key, value in pairs:
        if key in members and not key.startswith(COMMENT_PREFIX):
            raise BadRequestError(f"{path}: {key}: appears twice")
        members[key] = value
    return members
