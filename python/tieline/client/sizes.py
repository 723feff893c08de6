"""Finding out before anything is loaded that a gateway would refuse a file for its size."""

import zlib
from collections.abc import Mapping

from tieline.client.errors import BadRequestError

# A gateway takes about 7% more of each. That leaves room for its own compressor, and for the
# outages that are carried into a new file.
MOST_BYTES = 60 << 20
MOST_COMPRESSED_BYTES = 5 << 20
# A gateway is sent its file and all its patches in one call, compressed.
MOST_BYTES_IN_ALL = 60 << 20


def check_sizes(by_area: Mapping[str, bytes], scenario: str = "") -> None:
    """Checks the areas' files, or their patches for a scenario."""
    for area, content in by_area.items():
        file = (f"scenarios/{scenario}/" if scenario else "") + f"areas/{area}.json"
        if len(content) > MOST_BYTES:
            raise BadRequestError(f"{file}: has more than {MOST_BYTES} bytes")
        if len(content) > MOST_COMPRESSED_BYTES and _is_too_dense(content):
            raise BadRequestError(
                f"{file}: takes more than {MOST_COMPRESSED_BYTES} bytes when compressed"
            )


def check_total(area: str, size: int) -> None:
    if size > MOST_BYTES_IN_ALL:
        raise BadRequestError(
            f"scenarios: their patches for {area} and its ties take more than "
            f"{MOST_BYTES_IN_ALL} bytes in all, when compressed"
        )


def _is_too_dense(content: bytes) -> bool:
    return len(zlib.compress(content, zlib.Z_BEST_SPEED)) > MOST_COMPRESSED_BYTES
