"""A UCTE-DEF file's inventory."""

from tieline.generate.grid_model.inventory import Inventory, Record, lines_of
from tieline.study.errors import FieldError

_COUNTRIES = {  # by the first character of a node's code
    **{"A": "AL", "B": "BE", "C": "CZ", "D": "DE", "E": "ES", "F": "FR", "G": "GR", "H": "HR"},
    **{"I": "IT", "J": "RS", "K": "DK", "L": "SI", "M": "HU", "N": "NL", "O": "AT", "P": "PT"},
    **{"Q": "SK", "R": "RO", "S": "CH", "T": "TR", "U": "UA", "V": "BG", "W": "BA", "Y": "MK"},
    **{"Z": "PL", "0": "ME", "1": "LU", "2": "MA", "3": "BY", "5": "GB", "6": "LT", "7": "MD"},
    **{"8": "SE", "9": "NO", "_": "XK"},
}
_AS_LINE = {"2": "0", "7": "8"}  # a coupler's status, closed and open, and a line's


def read_ucte(name: str, content: bytes) -> Inventory:
    lines = lines_of(content)
    found, block, countries = Inventory({}), "", dict[str, str]()
    for number, line in enumerate(lines, 1):
        where = f"line {number}"
        if line.startswith("##"):
            block = line[2:].strip()
        elif line.strip() and block.startswith("Z") and not line.startswith("X"):
            countries[line[:8]] = _COUNTRIES.get(line[0], block[1:3])
            for record in _injections(line, where):
                found.add(record)
        elif line.strip() and block in ("L", "T"):
            status = line[20:21]
            if line[:8] != line[9:17]:  # Nothing flows from a node to itself.
                found.add(Record(line[:19], status in ("0", "1", "2"), where=where))
            # pypowsybl would make one bus of two countries' nodes.
            if status in _AS_LINE and line[0] != line[9] and "X" not in (line[0], line[9]):
                lines[number - 1] = line[:20] + _AS_LINE[status] + line[21:]
    found.labels = {"country": countries, "area": countries}
    found.files[name] = "\n".join(lines).encode()
    return found


def _injections(line: str, where: str) -> list[Record]:
    try:
        load_mw, taken_mw = (float(line[k : k + 7].strip() or 0) for k in (33, 49))
    except ValueError:
        raise FieldError("has no number in the columns of its load or output", where) from None
    named = {f"{line[:8]}_load": load_mw, f"{line[:8]}_generator": taken_mw}
    return [Record(name, True, mw, where=where) for name, mw in named.items() if mw]
