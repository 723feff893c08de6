"""The plain model: an area's whole problem as one linear or mixed-integer programme.

It allows exactly the plans that pglib-uc allows, at the same cost, in a tighter formulation. Each
family of constraints has its own file. Numbers such as (15) are equations of pglib-uc's MODEL.pdf,
and "Knueven et al." is Knueven, Ostrowski and Watson, On mixed-integer programming formulations
for the unit commitment problem, 2020, doi:10.1287/ijoc.2019.0944.
"""

from tieline.solvers.plain.relaxation import PlainRelaxation
from tieline.solvers.plain.search import Commitment

__all__ = ["Commitment", "PlainRelaxation"]
