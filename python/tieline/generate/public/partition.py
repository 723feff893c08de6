"""From a case's labels to areas that are each connected in themselves."""

from collections import Counter

import numpy as np
from scipy.sparse import eye_array
from scipy.sparse.csgraph import connected_components
from scipy.sparse.linalg import eigsh

from tieline.common.arrays import Bools, Ints
from tieline.common.power_flow import incidence
from tieline.generate.public.case import Case

NO_AREA = -1
LEAST_HALF = 0.3  # of an area's buses, when it is cut in two
_DIRECTIONS = 12  # in the plane of two eigenvectors, along which cuts are tried


def partition(case: Case, labels: Ints, areas: int | None) -> Ints:
    """Return each bus's area, as one of the labels, or NO_AREA.

    Each label keeps its largest connected piece. Every other piece joins the neighbour to which it
    has the most lines, and is left out if it has none. To reach a number of `areas`, the smallest
    are merged into their neighbours in the same way, or the largest are cut in two.
    """
    ends = np.array([(line.start, line.end) for line in case.lines], int).reshape(-1, 2)
    area = _connected(labels, ends)
    while areas and len(left := _smallest_first(area[area != NO_AREA])) > areas:
        if not any(_join_neighbour(area, area == small, ends) for small in left):
            break
    while areas and len(left := _smallest_first(area[area != NO_AREA])) < areas:
        if len(buses := np.flatnonzero(area == left[-1])) < 2:
            break
        inner = np.searchsorted(buses, ends[(area[ends] == left[-1]).all(axis=1)])
        area[buses[_connected(_halves(len(buses), inner), inner) == 1]] = max(left) + 1
    return area


def _connected(labels: Ints, ends: Ints) -> Ints:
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
    return area


def _halves(buses: int, ends: Ints) -> Ints:
    """Spectral bisection: order the buses by the network's smoothest modes, and cut where the
    fewest lines cross for the sizes of the halves. Returns 0 or 1 for each bus."""
    laplacian = (incidence(buses, ends).T @ incidence(buses, ends)).tocsc()
    if buses < 10:
        modes = np.linalg.eigh(laplacian.toarray())[1][:, [1, min(2, buses - 1)]]
    else:
        start = np.random.default_rng(0).random(buses)
        values, modes = eigsh(laplacian + 1e-6 * eye_array(buses), 3, sigma=0, v0=start)
        modes = modes[:, np.argsort(values)[1:]]
    least = max(1, int(LEAST_HALF * buses))
    sizes, cuts = np.arange(least, buses - least + 1), []
    for angle in np.linspace(0, np.pi, _DIRECTIONS, endpoint=False):
        rank = np.argsort(np.argsort(modes @ [np.cos(angle), np.sin(angle)], kind="stable"))
        opened, closed = (np.bincount(r, minlength=buses) for r in np.sort(rank[ends]).T)
        ratios = np.cumsum(opened - closed)[sizes - 1] / (sizes * (buses - sizes))
        cuts.append((ratios.min(), rank >= sizes[ratios.argmin()]))
    return np.asarray(min(cuts, key=lambda cut: cut[0])[1], np.int64)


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
