"""An area that is a PyPSA network. It needs the extra: `pip install tieline[pypsa]`.

docs/solvers.md has the rules. file.py lists every component and attribute that is supported, and
attributes.py what is ignored or refused.
"""

from tieline.adapter.pypsa.convert import write_area
from tieline.adapter.pypsa.solver import PypsaSolver

__all__ = ["PypsaSolver", "write_area"]
