"""Studies from an operator's grid model: CGMES, UCTE-DEF or PSS/E RAW.

`source` takes the file's `inventory`, against which `library` checks what pypowsybl has loaded.
`powsybl` reads that into a `model`, which `areas` cuts into networks and the halves of their ties.
`borders` pairs those halves, and `accounts` checks the result against the model. `units` adds what
the file lacks, and `refresh` keeps the operator's edits and `tables`, except over `outages` and
`dead_ends`. docs/grid-models.md has the rules.
"""

from tieline.generate.grid_model.study import LOG, REMARKS, Choices, Imported, import_network

__all__ = ["LOG", "REMARKS", "Choices", "Imported", "import_network"]
