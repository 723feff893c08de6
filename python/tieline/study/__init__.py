"""Study files and result folders: reading them, checking them and writing them."""

from tieline.study.area_file import AreaFile, parse_area
from tieline.study.errors import InputError
from tieline.study.folder import Study, load_study, scenario_names
from tieline.study.grid_file import GridFile
from tieline.study.own_file import OwnFile
from tieline.study.result import Result, read_result, write_result

__all__ = [
    "AreaFile",
    "GridFile",
    "InputError",
    "OwnFile",
    "Result",
    "Study",
    "load_study",
    "parse_area",
    "read_result",
    "scenario_names",
    "write_result",
]
