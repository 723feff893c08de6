"""What a baseline's dispatch would cost the neighbours, through the loops that it drives.

The loop law joins an area's dispatch to its neighbours', whose baselines it does not know. So the
law is priced, with the multipliers that it had in the run, just as exports are.
"""

import numpy as np

from tieline.area.explain.term import Term
from tieline.area.model.mesh import Mesh
from tieline.area.model.plan import Plan
from tieline.area.validator.findings import TOLERANCE_MW
from tieline.area.validator.physical import injections_at_mw
from tieline.common.arrays import Bools, Floats
from tieline.study.meshed import meshed_ties


def loop_multipliers(term: Term) -> Floats | None:
    """[tie and then market flow, period from the term's first], with zeros for the ties and where
    they are not known. None if the law cost nothing."""
    run, first = term.published.brief, term.periods.start
    if not meshed_ties(run) or (noted := term.published.joint_multipliers) is None:
        return None
    table = np.where(_is_priced(term)[first:], noted[:, first - run.from_period :], 0)
    table[: len(run.ties)] = 0
    return table if table.any() else None


def loop_costs(term: Term, baseline: Plan) -> Floats:
    """By period. It is NaN where the baseline drives other loop flows, at an unknown price."""
    run, inputs, first = term.published.brief, term.inputs, term.periods.start
    costs = np.zeros(run.periods)
    if not ((network := inputs.network) and (mesh := Mesh.of(network, run))):
        return costs
    own_mw, real_mw = (
        injections_at_mw(inputs, network, plan, plan.flows_mw)[:, run.from_period :]
        for plan in (baseline, term.published.plan)
    )
    # The end prices already have what an export does to the market flows.
    no_exports_mw = np.zeros((len(run.ties), own_mw.shape[1]))
    more_mw = mesh.market_flows_mw(own_mw - real_mw, no_exports_mw)[:, first - run.from_period :]
    if (multipliers := loop_multipliers(term)) is not None:
        costs[first:] = (multipliers[len(run.ties) :] * more_mw).sum(axis=0)
    differs = np.abs(more_mw).max(axis=0) > TOLERANCE_MW
    costs[first:][differs & ~_is_priced(term)[first:]] = np.nan
    return costs


def _is_priced(term: Term) -> Bools:
    meshed = (term.borders[tie] for tie in meshed_ties(term.published.brief))
    return np.asarray(np.isfinite([border.own_per_mwh for border in meshed]).all(axis=0))
