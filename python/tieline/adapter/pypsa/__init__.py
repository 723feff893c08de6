"""An area that is a PyPSA network. It needs the extra: `pip install tieline[pypsa]`."""

from tieline.adapter.pypsa.convert import write_area
from tieline.adapter.pypsa.solver import PypsaSolver

__all__ = ["PypsaSolver", "write_area"]
