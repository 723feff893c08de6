"""RTS-GMLC: pglib-uc has its units and days, and pglib-opf the network that it kept from RTS-96.

See Barrows and others, The IEEE Reliability Test System: a proposed 2019 update, 2020,
doi:10.1109/TPWRS.2019.2925557.
"""

from dataclasses import replace

import numpy as np

from tieline.generate.files import GeneratedStudy
from tieline.generate.pglib import pglib_day
from tieline.generate.public.case import Branch, read_case
from tieline.generate.public.split import SystemDay, split

HVDC_BUSES, HVDC_MW = (113, 316), 100.0  # the one link, which pglib-opf leaves out


def rts_gmlc_study(date: str, *, reactances: bool | None) -> GeneratedStudy:
    """pglib-uc has only the total demand and reserve, so each area takes a third."""
    instance, case = pglib_day("rts_gmlc", date, "--date"), read_case("case73_ieee_rts")
    index = {number: bus for bus, number in enumerate(case.numbers.tolist())}
    link = Branch("dc1", index[HVDC_BUSES[0]], index[HVDC_BUSES[1]], None, HVDC_MW, HVDC_MW)
    case = replace(case, branches=[*case.branches, link])
    thermal, renewable = instance["thermal_generators"], instance["renewable_generators"]
    demand_mw = np.array(instance["demand"])
    day = SystemDay(
        load_shape=demand_mw / case.load_mw.sum(),
        reserve_share=instance["reserves"] / demand_mw,
        thermal=thermal,
        renewable=renewable,
        bus={name: index[int(name.partition("_")[0])] for name in thermal | renewable},
    )
    return split(case, case.labels["area"], day, reactances=reactances)
