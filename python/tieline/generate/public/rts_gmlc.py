"""RTS-GMLC: pglib-uc has its units and days, and pglib-opf the network that it kept from RTS-96.

See Barrows and others, The IEEE Reliability Test System: a proposed 2019 update, 2020,
doi:10.1109/TPWRS.2019.2925557.
"""

from dataclasses import replace

import numpy as np

from tieline.generate.files import Document, GeneratedStudy, unit_document
from tieline.generate.fleet import localised
from tieline.generate.pglib import pglib_day
from tieline.generate.public.case import Branch, read_case
from tieline.generate.public.split import SystemDay, split
from tieline.generate.settings import Settings
from tieline.study import InputError
from tieline.study.area_file import ThermalGenerator

HVDC_BUSES, HVDC_MW = (113, 316), 100.0  # the one link, which pglib-opf leaves out
# pglib-uc leaves the battery out. Its round trip keeps 85%.
BATTERIES: dict[str, Document] = {
    "313_STORAGE_1": {
        "discharge_mw": 50,
        "charge_mw": 50,
        "capacity_mwh": 150,
        "initial_mwh": 75,
        "charge_efficiency": 0.85,
    }
}
# pglib-uc has only each hydro unit's output. We take that for its inflow, and assume this volume.
RESERVOIR: Document = {"discharge_mw": 50, "capacity_mwh": 1000, "initial_mwh": 500}


def rts_gmlc_study(
    date: str, *, reactances: bool | None, period_minutes: int = 60, storage: bool = True
) -> GeneratedStudy:
    """pglib-uc has only the total demand and reserve, so each area takes a third."""
    if period_minutes < 1 or 60 % period_minutes:
        raise InputError("", "--period-minutes", "must divide an hour")
    instance, case = pglib_day("rts_gmlc", date, "--date"), read_case("case73_ieee_rts")
    if period_minutes < 60:
        instance = _in_shorter_periods(instance, period_minutes)
    index = {number: bus for bus, number in enumerate(case.numbers.tolist())}
    link = Branch("dc1", index[HVDC_BUSES[0]], index[HVDC_BUSES[1]], None, HVDC_MW, HVDC_MW)
    case = replace(case, branches=[*case.branches, link])
    thermal, farms = instance["thermal_generators"], instance["renewable_generators"]
    stores = BATTERIES | _reservoirs(farms) if storage else {}
    demand_mw = np.array(instance["demand"])
    day = SystemDay(
        load_shapes=dict.fromkeys(case.labels["area"].tolist(), demand_mw / case.load_mw.sum()),
        reserve_share=instance["reserves"] / demand_mw,
        thermal=thermal,
        renewable={name: farm for name, farm in farms.items() if name not in stores},
        bus={name: index[int(name.partition("_")[0])] for name in thermal | farms | stores},
        storage=stores,
        period_minutes=period_minutes,
    )
    return split(case, case.labels["area"], day, reactances=reactances)


def _reservoirs(farms: dict[str, Document]) -> dict[str, Document]:
    return {
        name: RESERVOIR | {"inflow_mw": farm["power_output_maximum"]}
        for name, farm in farms.items()
        if "_HYDRO_" in name
    }


def _in_shorter_periods(hourly: Document, minutes: int) -> Document:
    """Series run straight from the middle of one hour to that of the next."""
    hours, an_hour = hourly["time_periods"], 60 // minutes
    middles = (np.arange(hours * an_hour) + 0.5) / an_hour

    def interpolated(part: Document) -> Document:
        return part | {
            key: np.interp(middles, np.arange(hours) + 0.5, series).round(3).tolist()
            for key, series in part.items()
            if isinstance(series, list)
        }

    def restated(name: str, document: Document) -> Document:
        past = {key: an_hour * document[key] for key in ("time_up_t0", "time_down_t0")}
        unit = localised(ThermalGenerator(**document | past), Settings(period_minutes=minutes), 1)
        return unit_document(name, unit)

    units, farms = hourly["thermal_generators"], hourly["renewable_generators"]
    return interpolated(hourly) | {
        "thermal_generators": {name: restated(name, unit) for name, unit in units.items()},
        "renewable_generators": {name: interpolated(farm) for name, farm in farms.items()},
    }
