"""A built-in file's units and stores, as real_state.py needs to know them."""

from collections.abc import Iterable
from dataclasses import dataclass
from functools import partial

from tieline.area.model.eras import Eras, StoreData, UnitData
from tieline.area.model.gap_rules import Limits
from tieline.area.model.openings import Ledger, unit_state
from tieline.area.model.plan import Initial, Plan
from tieline.area.model.plant import Part
from tieline.area.model.replay import Step, StoreRules, UnitRules
from tieline.area.model.rolling import stated_state
from tieline.area.model.track import State, Track
from tieline.study import AreaFile
from tieline.study.area_file import ThermalGenerator
from tieline.study.timeline import Timeline
from tieline.study.times import hours
from tieline.v1.border_pb2 import Brief


@dataclass(frozen=True)
class BuiltInPlant:
    """The file has not been placed in time, and the record has no opening for this run yet."""

    file: AreaFile
    brief: Brief
    record: Initial
    base: Plan | None

    def unit(self, name: str, first: int) -> Part[State]:
        unit, origin = self.file.thermal_generators[name], self.record.thermal[name].state
        opening = unit_state(name, self.record, self.base, first)
        known = Track(0, 0, origin, origin)
        return Part(UnitRules, opening, stated_state(unit), known)

    def store(self, name: str, first: int) -> Part[float]:
        store, h = self.file.storage[name], hours(self.brief)

        def inflow_mwh(step: Step) -> float:
            return step.inflow_mwh(h, store.charge_efficiency, store.discharge_efficiency)

        levels_mwh = Ledger(name, self.record, self.base, self.brief.periods).openings_mwh
        origin, opening = float(levels_mwh[0]), float(levels_mwh[first])
        rules = partial(StoreRules, inflow_mwh=inflow_mwh)
        return Part(rules, opening, store.initial_mwh, Track(0, 0, origin, origin))

    def unit_data(self, name: str, first: int, since: int) -> Eras[UnitData]:
        return Eras([since], [UnitData((), limits_of(self.file.thermal_generators[name]))])

    def store_data(self, name: str, first: int, since: int) -> Eras[StoreData]:
        store, h = self.file.storage[name], hours(self.brief)
        periods = range(since, self.brief.periods)
        inflows_mwh, capacities_mwh = (h * store.inflow_mw).tolist(), store.capacity_mwh.tolist()
        unstated = StoreData(None, max(capacities_mwh))
        data = (
            StoreData(inflows_mwh[k], capacities_mwh[k]) if 0 <= k < len(inflows_mwh) else unstated
            for k in self._places(periods, len(inflows_mwh))
        )
        return Eras.of(zip(periods, data, strict=True))

    def _places(self, periods: range, length: int) -> Iterable[int]:
        """In the file's series, which need not reach so far."""
        if not self.brief.start_unix_ms:
            return periods
        return map(Timeline.of(self.file.start, length, self.brief).index, periods)


def limits_of(unit: ThermalGenerator) -> Limits:
    low, up, down = unit.power_output_minimum, unit.ramp_up_limit, unit.ramp_down_limit
    start, stop = min(unit.ramp_startup_limit, low + up), min(unit.ramp_shutdown_limit, low + down)
    times = unit.time_up_minimum, unit.time_down_minimum
    return Limits(low, unit.power_output_maximum, up, down, start, stop, *times)
