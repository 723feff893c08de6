"""A built-in file's units and stores, as real_state.py needs to know them."""

from dataclasses import dataclass

from tieline.area.model.gap_rules import Limits
from tieline.area.model.openings import Ledger, unit_state
from tieline.area.model.plan import Initial, Plan
from tieline.area.model.plant import Part
from tieline.area.model.replay import Step, StoreRules, UnitRules
from tieline.area.model.rolling import stated_state
from tieline.area.model.track import State, Track
from tieline.common.arrays import Floats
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
        return Part(UnitRules(limits_of(unit)), opening, stated_state(unit), known)

    def store(self, name: str, first: int) -> Part[float]:
        store, h = self.file.storage[name], hours(self.brief)

        def capacity_mwh(period: int) -> float:
            mwh = self._at(store.capacity_mwh, period)
            return float(store.capacity_mwh.max()) if mwh is None else mwh

        def idle_mwh(step: Step) -> float:
            if (inflow_mw := self._at(store.inflow_mw, step.period)) is not None:
                return h * inflow_mw
            return step.inflow_mwh(h, store.charge_efficiency, store.discharge_efficiency)

        levels_mwh = Ledger(name, self.record, self.base, self.brief.periods).openings_mwh
        origin, opening = float(levels_mwh[0]), float(levels_mwh[first])
        known = Track(0, 0, origin, origin)
        return Part(StoreRules(capacity_mwh, idle_mwh), opening, store.initial_mwh, known)

    def _at(self, series: Floats, period: int) -> float | None:
        """None if the file does not reach back to that period of the horizon."""
        if not self.brief.start_unix_ms:
            return float(series[period])
        return Timeline.of(self.file.start, len(series), self.brief).value(series, period)


def limits_of(unit: ThermalGenerator) -> Limits:
    low, up, down = unit.power_output_minimum, unit.ramp_up_limit, unit.ramp_down_limit
    start, stop = min(unit.ramp_startup_limit, low + up), min(unit.ramp_shutdown_limit, low + down)
    times = unit.time_up_minimum, unit.time_down_minimum
    return Limits(low, unit.power_output_maximum, up, down, start, stop, *times)
