"""From a case's labels to areas that are each connected in themselves."""

from collections import Counter

import numpy as np
from scipy.sparse.csgraph import connected_components

from tieline.common.arrays import Bools, Ints
from tieline.common.power_flow import incidence
from tieline.generate.public.case import Case

NO_AREA = -1


def partition(case: Case, labels: Ints, most_areas: int | None) -> Ints:
    """Return each bus's area, as one of the labels, or NO_AREA.

    Each label keeps its largest connected piece. Every other piece joins the neighbour to which it
    has the most lines, and is left out if it has none. The smallest areas are then merged into
    their neighbours in the same way, until only `most_areas` are left or none has a neighbour.
    """
    ends = np.array([(b.start, b.end) for b in case.branches if b.reactance], int).reshape(-1, 2)
    inner = incidence(len(labels), ends[labels[ends[:, 0]] == labels[ends[:, 1]]])
    _, piece = connected_components(inner.T @ inner)
    # Each label's largest piece comes last, and so stays in the dictionary.
    first_bus = np.unique(piece, return_index=True)[1]
    cores = {labels[first_bus[p]]: p for p in _smallest_first(piece.astype(np.int64))}
    area = np.where(np.isin(piece, list(cores.values())), labels, NO_AREA)

    is_growing = True
    while is_growing:
        is_growing = False
        for stray in np.unique(piece[area == NO_AREA]):
            is_growing |= _join_neighbour(area, piece == stray, ends)
    while most_areas and len(left := _smallest_first(area[area != NO_AREA])) > most_areas:
        if not any(_join_neighbour(area, area == small, ends) for small in left):
            break
    return area


def _smallest_first(groups: Ints) -> list[int]:
    names, sizes = np.unique(groups, return_counts=True)
    return [int(name) for name in names[np.argsort(sizes, kind="stable")]]


def _join_neighbour(area: Ints, members: Bools, ends: Ints) -> bool:
    """Move these buses to the area with the most lines to them. Return whether there is one."""
    crossing = ends[members[ends].sum(axis=1) == 1]
    neighbours = Counter(area[crossing[~members[crossing]]].tolist())
    neighbours.pop(NO_AREA, None)
    if neighbours:
        area[members] = neighbours.most_common(1)[0][0]
    return bool(neighbours)
