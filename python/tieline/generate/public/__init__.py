"""Studies from public grids: any MATPOWER case with area labels, and RTS-GMLC."""

from tieline.generate.public.rts_gmlc import rts_gmlc_study
from tieline.generate.public.snapshot import matpower_study

__all__ = ["matpower_study", "rts_gmlc_study"]
