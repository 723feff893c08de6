"""Studies from an operator's grid model: CGMES, UCTE-DEF or PSS/E RAW.

`powsybl` reads the file into a `model`, which `areas` cuts into networks and the halves of their
ties. `borders` pairs those halves, `units` adds what the file lacks, and `refresh` keeps what the
operator has added since. docs/grid-models.md has the rules.
"""

from tieline.generate.grid_model.study import REMARKS, Choices, Imported, import_network

__all__ = ["REMARKS", "Choices", "Imported", "import_network"]
