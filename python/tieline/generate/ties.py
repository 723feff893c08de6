"""Which areas are tied, and how strongly."""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass
from itertools import combinations

import numpy as np

from tieline.common.arrays import Floats
from tieline.generate.settings import Settings

MOST_TIES_AN_AREA = 6  # exceeded only if the number of ties asked for leaves no choice
HVDC_SHARE = 0.35
LOSS_FACTORS = {"ac": (0.005, 0.02), "hvdc": (0.02, 0.04)}
PARALLEL_DETOUR = 2.0  # a second tie between two areas counts as this much longer


@dataclass
class TieDraft:
    """A tie of grid.json, and the flow that the witness puts on it."""

    from_area: str
    to_area: str
    limit_mw: float | Floats
    reverse_limit_mw: float | Floats
    flow_mw: Floats
    kind: str = "ac"
    ramp_mw: float | Floats | None = None
    flow_t0_mw: float | None = None
    reactance: float | None = None  # with one, the witness's flow follows from the dispatch
    loss_factor: float | None = None
    emergency_limit_mw: float | None = None

    def import_mw(self, area: str, flow_mw: Floats) -> Floats:
        """What this flow brings into the area at one of the ends, after its half of the loss."""
        loss_mw = (self.loss_factor or 0) * np.abs(flow_mw) / 2
        return (flow_mw if area == self.to_area else -flow_mw) - loss_mw


def draw_ties(settings: Settings, peaks_mw: Mapping[str, float]) -> dict[str, TieDraft]:
    """Tie areas to their neighbours on a random map. Together an area's ties carry about a third
    of its peak, or less if its neighbours are small."""
    random, areas = settings.random("ties"), list(peaks_mw)
    count = settings.ties
    if count is None:
        count = min(5 * len(areas) // 2, len(areas) * (len(areas) - 1) // 2 + 1)
    pairs = [(areas[a], areas[b]) for a, b in _choose_pairs(random, len(areas), count)]
    degree = Counter(area for pair in pairs for area in pair)
    parallel: Counter[tuple[str, str]] = Counter()
    ties = {}
    for pair in pairs:
        parallel[pair] += 1
        scale_mw = min(peaks_mw[area] / degree[area] for area in pair)
        limit = float(f"{max(scale_mw * random.uniform(0.25, 0.65), 1):.2g}")
        start, end = pair if random.random() < 0.5 else pair[::-1]
        tie = TieDraft(start, end, limit, limit, np.zeros(settings.periods))
        if random.random() < HVDC_SHARE:
            tie.kind = "hvdc"
            tie.ramp_mw = round(limit * min(random.uniform(0.3, 0.7) * settings.period_hours, 2), 2)
            tie.flow_t0_mw = round(min(tie.ramp_mw, limit) * random.uniform(-0.9, 0.9), 2)
        elif random.random() < 0.5:
            tie.reverse_limit_mw = float(f"{limit * random.uniform(0.6, 1.3):.2g}")
        ties[f"{start}-{end}-{parallel[pair]}"] = tie
    return ties


def draw_losses(settings: Settings, ties: Mapping[str, TieDraft]) -> None:
    """Give a loss factor to each tie that will have no reactance."""
    random = settings.random("losses")
    for tie in ties.values():
        if tie.kind == "hvdc" or not settings.reactances:
            tie.loss_factor = round(random.uniform(*LOSS_FACTORS[tie.kind]), 3)


def _choose_pairs(random: np.random.Generator, areas: int, count: int) -> list[tuple[int, int]]:
    """Shortest first: those that join separate groups of areas (Kruskal), then the rest."""
    if areas < 2:
        return []
    places = random.random((areas, 2))
    pairs = np.array(list(combinations(range(areas), 2)))
    lengths = np.linalg.norm(places[pairs[:, 0]] - places[pairs[:, 1]], axis=1)
    group, degree = np.arange(areas), np.zeros(areas, dtype=int)
    chosen = []
    for _ in range(count):
        joined = group[pairs[:, 0]] == group[pairs[:, 1]]
        crowding = np.maximum(degree[pairs].max(axis=1) + 1, MOST_TIES_AN_AREA)
        best = np.lexsort((lengths, joined, crowding))[0]
        a, b = pairs[best].tolist()
        chosen.append((a, b))
        lengths[best] *= PARALLEL_DETOUR
        degree[[a, b]] += 1
        group[group == group[b]] = group[a]
    return chosen
