"""How much of a schedule's flow goes round in circles."""

import numpy as np
from tieline.solvers.builder import Builder
from tieline.solvers.program import Program
from tieline.study import Result, Study


def circulating_percent(study: Study, result: Result, from_period: int) -> float:
    """The share of the energy on the ties that could be taken off them, within their limits and
    ramps, without changing any area's net export. An area's network may still need that flow."""
    builder, grid = Builder(), study.grid
    shape = len(grid.areas), grid.periods
    net_exports = dict(zip(grid.areas, builder.rows(shape, 0, 0), strict=True))
    is_open, total_mw = np.arange(grid.periods) >= from_period, 0.0
    for name, tie in grid.ties.items():
        mw = np.array(result.flows_mw[name])
        least_mw = np.clip(0, -tie.reverse_limit_mw, tie.limit_mw)
        sign, total_mw = np.sign(mw), total_mw + np.abs(mw[is_open]).sum()
        removed = builder.variables(grid.periods, 0, is_open * np.abs(mw - least_mw), cost=-1)
        builder.add(net_exports[tie.from_area], removed, sign)
        builder.add(net_exports[tie.to_area], removed, -sign)
        if tie.ramp_mw is not None:
            change = np.diff(mw, prepend=tie.flow_t0_mw or 0)
            ramp = np.maximum(tie.ramp_mw, np.abs(change))
            ramp[0] = np.inf if tie.flow_t0_mw is None else ramp[0]
            ramps = builder.rows(grid.periods, change - ramp, change + ramp)
            builder.add(ramps, removed, sign)
            builder.add(ramps[1:], removed[:-1], -sign[:-1])
    if not total_mw:
        return 0
    return 100 * float(Program(builder, money_unit=1).solve().values.sum()) / total_mw
