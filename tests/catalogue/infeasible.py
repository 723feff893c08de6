"""Studies with no possible agreement: a feasible one, pushed a few MW too far in one place."""

from dataclasses import replace

from tieline.generate import GeneratedStudy, Settings
from tieline.generate.draft import Draft
from tieline.generate.files import finish

from tests.catalogue import edges, kinds


def tie_too_small(settings: Settings) -> GeneratedStudy:
    return _with_more_demand(edges.exact_tie(settings), 5)


def ramp_too_slow(settings: Settings) -> GeneratedStudy:
    return _with_more_demand(edges.exact_ramp(settings), 5)


def surplus_too_large(settings: Settings) -> GeneratedStudy:
    return _with_more_demand(edges.forced_export(settings), -5)


def transit_blocked(settings: Settings) -> GeneratedStudy:
    """The source's tie is closed. The sink could still buy, but its neighbour has too little."""
    study = _unproven(kinds.transit(settings))
    *_, from_source, _ = study.grid["ties"].values()
    from_source["limit_mw"] = 0
    return study


def short_together(settings: Settings) -> GeneratedStudy:
    """Either pocket could buy what it lacks, but between them they are 5 MW short."""
    study = _unproven(edges.joint_commitment(settings))
    *_, one, other = study.areas.values()
    units = [*one["thermal_generators"].values(), *other["thermal_generators"].values()]
    half_mw = (sum(unit["power_output_maximum"] for unit in units) + 5) / 2
    one["demand"][settings.periods // 2] = other["demand"][settings.periods // 2] = half_mw
    return study


def between_blocks(settings: Settings) -> GeneratedStudy:
    """The pocket's demand falls between two sums of its blocks, and its tie reaches neither."""
    draft = edges.unique_commitment(settings)
    *_, tie = draft.ties.values()
    return _with_more_demand(draft, 10 - float(tie.flow_mw[settings.periods // 2]))


def between_joint_blocks(settings: Settings) -> GeneratedStudy:
    """Each pocket has whole plans, and the relaxation agrees, but no two whole plans do."""
    return _with_more_demand(edges.joint_commitment(settings), 10)


def _with_more_demand(draft: Draft, extra_mw: float) -> GeneratedStudy:
    """Change the last area's demand in the middle period."""
    study = _unproven(draft)
    *_, pocket = study.areas.values()
    pocket["demand"][draft.settings.periods // 2] += extra_mw
    return study


def _unproven(draft: Draft) -> GeneratedStudy:
    return replace(finish(draft), scenarios={}, witnesses={})
