"""A flow-based domain: limits on the flows that the areas' net exports cause on some branches."""

from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from tieline.common.power_flow import PowerFlow, incidence
from tieline.generate.settings import Settings
from tieline.generate.ties import TieDraft

MARGIN_SHARE = 0.7, 1.1  # a branch's margin, for each MW of the tie that it lies beside
WITNESS_MARGIN = 1.2  # the least margin, for each MW of the branch's highest flow in the witness
LEAST_PTDF = 0.005


def draw_domain(
    settings: Settings, areas: Sequence[str], ties: Mapping[str, TieDraft]
) -> dict[str, dict[str, Any]]:
    """Return the `limits` of grid.json: both directions of as many branches as there are areas.

    The PTDFs are those of a zonal network of the ties, in which a stronger tie has less reactance.
    """
    if not ties:
        return {}
    random = settings.random("flow-based domain")
    ends = [(areas.index(tie.from_area), areas.index(tie.to_area)) for tie in ties.values()]
    limits_mw = np.array([np.max(tie.limit_mw) for tie in ties.values()])
    reactances = np.clip(np.median(limits_mw) / limits_mw, 1 / 3, 3)
    ptdfs = PowerFlow(len(areas), ends, reactances).flows_mw(np.eye(len(areas)))
    # Net exports sum to zero, so a row may be shifted. This leaves the remote areas out of it.
    ptdfs = (ptdfs - np.median(ptdfs, axis=1, keepdims=True)).round(3)
    ptdfs[np.abs(ptdfs) < LEAST_PTDF] = 0
    exports_mw = incidence(len(areas), ends).T @ np.array([tie.flow_mw for tie in ties.values()])

    limits = {}
    for number, branch in enumerate(random.permutation(len(ties))[: len(areas)], 1):
        for direction, row in (("forward", ptdfs[branch]), ("reverse", -ptdfs[branch])):
            margin_mw = random.uniform(*MARGIN_SHARE) * limits_mw[branch]
            limits[f"cnec-{number}-{direction}"] = {
                "net_exports": {area: w for area, w in zip(areas, row.tolist(), strict=True) if w},
                "limit_mw": int(max(margin_mw, WITNESS_MARGIN * (row @ exports_mw).max())) + 1,
            }
    return limits
