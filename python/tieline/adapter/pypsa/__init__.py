"""An area that is a PyPSA network. It needs the extra: `pip install tieline[pypsa]`.

docs/solvers.md is the guide, and file.py lists every component and attribute that is supported. A
plan has series such as `generators/gas/p` and `storage_units/battery/state_of_charge`.

Writing the file. If the snapshots are times, the first becomes the file's `start`, in UTC. An
optimised network is written with its optimal capacities, and constraints on expansion are dropped.
A link has two ends. Lines and transformers join AC buses, except that a line between two DC buses
is written with its `r` as `x`. Constraints in `extra_functionality` need an engine of your own.
Powers are written in MW whatever a generator's `sign`, and an infinite capacity as 1e6 MW or
1e8 MWh. attributes.py lists what is ignored, and what is refused.

Ties with a reactance. Pass `share_market_flows=True` to `write_area`. Your lines and transformers
must join the buses of all such ties. A tie's reactance is in ohms at those buses' `v_nom`, unless
you pass `tie_v_nom`. Per unit on 100 MVA is the same as ohms at 10 kV, so for that pass 10.

Budgets. A global constraint covers the time from the file's first period to the horizon's end. An
intraday run can therefore use only what the past has left, however far the horizon has rolled. If
you add one, or change what it limits or the file's `start`, that start must lie within the last
horizon, since the use before it is not known. New efficiencies and emission factors apply to the
open periods alone: to count the past again, rename the constraint. Cyclic storage does not count.

Storage. Cyclic storage chooses its level in the first run. Later runs start from the published
level, and end at the one that was chosen. Unlike PyPSA's rolling horizon, they apply the standing
loss in their first period, because otherwise every run would create a little energy. While the file
lacks a component that it once had, a generator is off and a store keeps its level.

In those later runs, closing levels and set levels give way as a final level does in
docs/formats.md. So does an `e_min_pu` or `e_max_pu` that is tighter in one period than on either
side. A store comes as near to its other limits as its own powers or its links allow.

Outages. `tieline outage` takes a generator, a storage unit, a store or a link, if only one of them
has that name. Do not just lower `p_max_pu`, since ramp limits and minimum times would still apply.
What is not committable steps between zero and its minimum even if that passes its ramp limit. A
network is refused while one of its lines or transformers has a recorded outage. A store's links
stay in service while it is out, and it takes only the inflow that they cannot.

The built-in solver cannot take a network in which:

- a committable generator has a `shut_down_cost`, a `p_set` or a negative minimum, or a global
  constraint counts it;
- its `ramp_limit_start_up` is above `p_min_pu` plus `ramp_limit_up`, or likewise downwards, where a
  missing start-up or shut-down limit counts as 1;
- its minimum, ramp limits or start-up cost vary, or its running costs vary by more than one common
  factor;
- lines do not join all the ties, lines and committable generators.

HiGHS then solves PyPSA's own model, to the file's `mip_gap` (0.0001) or `time_limit_s` (10).
"""

from tieline.adapter.pypsa.convert import write_area
from tieline.adapter.pypsa.solver import PypsaSolver

__all__ = ["PypsaSolver", "write_area"]
