"""Revocations that were made while no replica answered, so perhaps without knowing every key."""

import json
import math
import time
from dataclasses import asdict, dataclass
from pathlib import Path

from tieline.client import BadRequestError
from tieline.client.trust import Trust
from tieline.common import files
from tieline.operations.party.authority import issued_at
from tieline.operations.party.register import Issued, Register

_FILE = "revoking.unfinished"


@dataclass(frozen=True)
class Revocation:
    name: str  # With `superseded`, "" stands for every holder.
    superseded: bool
    unix_s: int
    trust: str  # The digest of the trust file that has it. If that is discarded, so is this.

    def spares(self, register: Register) -> list[Issued]:
        """The certificates of the keys that were first certified afterwards."""
        every = register.all()
        earlier = (i for i in every if issued_at(i.certificate).timestamp() < self.unix_s)
        keys = [issued.certificate.public_key() for issued in earlier]
        return [issued for issued in every if issued.certificate.public_key() not in keys]


def note(folder: Path, name: str, *, superseded: bool = False) -> Revocation:
    """Returns in the next second, because a certificate's time has only whole ones."""
    *_, digest = Trust.read(folder).lineage
    made = Revocation(name, superseded, math.floor(time.time()) + 1, digest)
    files.write_json(folder / _FILE, [*map(asdict, (*unfinished(folder), made))])
    time.sleep(max(0.0, made.unix_s - time.time()))
    return made


def unfinished(folder: Path) -> list[Revocation]:
    try:
        return [Revocation(**fields) for fields in json.loads((folder / _FILE).read_bytes())]
    except FileNotFoundError:
        return []
    except (ValueError, TypeError):
        advice = "delete it, and repeat each revocation that was not reported as stored"
        raise BadRequestError(f"{folder / _FILE}: is damaged: {advice}") from None


def finish(folder: Path, done: Revocation) -> None:
    if left := [asdict(each) for each in unfinished(folder) if each != done]:
        files.write_json(folder / _FILE, left)
    else:
        files.remove(folder / _FILE)
