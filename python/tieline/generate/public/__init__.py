"""Studies from public grids: any MATPOWER case, and RTS-GMLC.

A case is a `.m` or `.mat` file in version 2 of MATPOWER's format. Its tables must be plain numbers,
so write one that has code with `savecase` first. Each area keeps its largest connected piece, and
any other piece joins the neighbour with which it shares the most lines. If more areas are wanted
than the labels give, the largest is cut in two, again and again, where few lines cross.

- A branch becomes a line or an AC tie, named `l` and its row's number. Its reactance is multiplied
  by its tap ratio, and 0 becomes 0.00001. Its limit is `RATE_A`, or the flow at `ANGMIN` or
  `ANGMAX` if that is less. No limit is above the whole system's load. It keeps its phase shift,
  unless it becomes a tie without a reactance.
- A `dcline` between two areas becomes a lossless HVDC tie.
- A load, with its shunt conductance, becomes its bus's peak. A negative one is a fixed renewable.
- A generator becomes a thermal unit, named `g` and its row's number. A negative minimum becomes 0,
  a polynomial cost becomes four points, and a shut-down cost is ignored. A `PMAX` of a million MW
  becomes 110% of the system's load.
- Equipment out of service, islands, dispatchable loads and links inside an area are left out.

A case is refused if it has a cost that is not convex, a cost on a link, a line other than a phase
shifter whose limit differs by direction, or an extension such as interface limits, reserve zones or
storage. Delete an extension's field to import the case without it.

Loads follow one day of pglib-uc's FERC data, and each area holds up to 3% in reserve. A unit takes
its ramps, its minimum times of at most 24 hours and any missing start-up cost from the FERC unit
nearest in size. Its initial state comes from a DC optimal power flow of the first hour.

With `--contingencies`, each area must survive the loss of any of its lines or ties. A branch's
emergency rating is `RATE_C` if that is above `RATE_A`, and otherwise 130% of its limit. A rating
that only a dear dispatch could keep is raised, to stand for a switching scheme that the case lacks.

RTS-GMLC keeps its battery, and each hydro unit gets a half-full reservoir of 1,000 MWh. An external
program for pglib-uc files needs `--no-storage`.
"""

from tieline.generate.public.rts_gmlc import rts_gmlc_study
from tieline.generate.public.snapshot import Additions, matpower_study

__all__ = ["Additions", "matpower_study", "rts_gmlc_study"]
