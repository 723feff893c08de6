"""What is left in the stores of an area that followed its tail, after its last version ran out."""

from copy import deepcopy

from tieline.area.model.plan import Plan
from tieline.area.model.real_state import with_readings
from tieline.area.model.store_account import Ledger
from tieline.study import AreaFile, OwnFile
from tieline.study.times import unix_ms
from tieline.v1.border_pb2 import Brief


def left_by_tail(file: AreaFile | OwnFile, brief: Brief, tail: Plan) -> dict[str, float]:
    """As the periods that have passed end. A level that was measured in them corrects the tail."""
    own = deepcopy(brief)
    own.start_unix_ms, own.unplanned_until_unix_ms = unix_ms(tail.start), 0
    passed = (brief.unplanned_until_unix_ms - own.start_unix_ms) // brief.period_ms
    own.from_period = passed = min(passed, brief.periods)
    if passed <= 0 or tail.initial is None:
        return {}
    if isinstance(file, OwnFile):
        return {name: float(row[passed - 1]) for name, row in tail.series.items()}
    record = with_readings(file, own, tail.initial, tail)
    return {
        name: max(float(Ledger(name, record, tail, brief.periods).openings_mwh[passed]), 0)
        for name in tail.storage
    }
