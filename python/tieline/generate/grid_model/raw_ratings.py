"""The second rating of each branch in a PSS/E RAW file, which pypowsybl does not read."""

import re
from collections.abc import Iterator
from itertools import islice, takewhile

_FIELD = re.compile(r"""'([^']*)'|"([^"]*)"|(/.*)|([^\s,'"/]+)|(?<=,)\s*(?=,)""")

Record = list[str]


def emergency_factors(text: str) -> dict[tuple[str, str], float]:
    """RATEB over RATEA, or RATE2 over RATE1, by the winding and pypowsybl's identifier less its
    blanks."""
    lines = [line for line in text.splitlines() if not line.startswith("@!")]
    is_new = float(_fields(lines[0])[2]) >= 34
    records = filter(None, map(_fields, lines[3:]))
    for _ in range(4 + is_new):  # any system-wide data, buses, loads, shunts and generators
        list(_section(records))
    rates = {
        (f"L-{r[0]}-{r[1].lstrip('-')}-{r[2]}", ""): r[6 + is_new :] for r in _section(records)
    }
    if is_new:
        list(_section(records))  # switching devices
    for start, end, third, circuit, *_ in _section(records):
        if third == "0":
            _, winding, _ = islice(records, 3)
            rates[f"T-{start}-{end}-{circuit}", ""] = winding[3:]
        else:
            for leg, winding in zip("123", [*islice(records, 4)][1:], strict=True):
                rates[f"T-{start}-{end}-{third}-{circuit}", leg] = winding[3:]
    pairs = {key: [float(rate or 0) for rate in [*row, "", ""][:2]] for key, row in rates.items()}
    return {key: second / first for key, (first, second) in pairs.items() if second > first > 0}


def _section(records: Iterator[Record]) -> Iterator[Record]:
    return takewhile(lambda record: record[0] not in ("0", "Q"), records)


def _fields(line: str) -> Record:
    return [(a or b or c).strip() for a, b, comment, c in _FIELD.findall(line) if not comment]
