"""What a run cannot take over from a plan that was made in another format."""

from collections.abc import Mapping

from tieline.area.model.plan import Initial, Plan
from tieline.area.model.rolling import series_before
from tieline.area.model.store_levels import check_levels_known
from tieline.common.arrays import Floats
from tieline.common.pypsa_plans import PLANNED
from tieline.study import AreaFile, InputError, OwnFile
from tieline.study.timeline import since_midnight_ms
from tieline.v1.border_pb2 import Brief


def check_format_of_past(
    file: AreaFile | OwnFile, brief: Brief, past: Plan, record: Initial
) -> None:
    """Raise InputError if the file, which is not placed in time, cannot continue that plan.

    A stated level is that at the file's own start. To take it for a later one refills the store.
    """
    _check_kept_periods(isinstance(file, OwnFile), past, brief.from_period)
    if not (brief.from_period or brief.rolled or record.carried):
        return
    series = series_before(past, brief.from_period)
    if isinstance(file, AreaFile):
        if series and not past.storage and past.series and (file.start or since_midnight_ms(brief)):
            check_levels_known(past.area, file, brief, record)
    elif file.solver == "pypsa" and (series or past.storage) and not _ends_in_pypsa(series):
        for store in file.stores_with_stated_levels(brief) if file.first_period(brief) else ():
            reason = (
                f"must be the beginning of the run's first open period, and the file must give the "
                f"level of {store} at that time, since the latest plan is in another format"
            )
            raise InputError(f"areas/{past.area}.json", "start", reason)


def _ends_in_pypsa(series: Mapping[str, Floats]) -> bool:
    if PLANNED in series:
        return bool(series[PLANNED][-1])
    return any(name.startswith(("generators/", "storage_units/", "stores/")) for name in series)


def _check_kept_periods(is_own: bool, past: Plan, start: int) -> None:
    """A plan has either units or series. If the past has the others, no plan can pass the check."""
    if not start:
        return
    thermal = [unit.on for unit in past.thermal.values()]
    stores = [row for store in past.storage.values() for row in store]
    built_in = [*thermal, *stores, *past.renewable_mw.values(), *past.shortage_mw.values()]
    if any(row[:start].any() for row in (built_in if is_own else past.series.values())):
        reason = (
            f"the area has {'taken up' if is_own else 'given up'} its own solver, and cannot "
            "keep the periods that were planned before that: run from period 0 or, with a start "
            "time, start the horizon at the next period"
        )
        raise InputError("", "from_period", reason)
