"""One small area in both formats, and what its plans say."""

from datetime import UTC, datetime, timedelta

from tests.catalogue.handmade import unit_document
from tests.past.model import HOUR, Row, Standing, Store, Unit

PERIODS = 8
UNITS = {"coal": Unit(100, 400, 100, 100, 3, 3), "gas": Unit(40, 200, 80, 60, 2, 5)}
STORES = {"lake": Store(300, 60, 0, 10), "pump": Store(150, 50, 50, 0)}
PLANT = UNITS | STORES
FIRST_STATE = {"coal": Standing(300, 9), "gas": Standing(None, 2), "lake": 200.0, "pump": 0.0}
TABLES = {"pglib": ("thermal_generators", "storage"), "pypsa": ("generators", "storage_units")}


def time(minute):
    return f"{datetime(2090, 1, 1, tzinfo=UTC) + timedelta(minutes=minute):%Y-%m-%dT%H:%M:%SZ}"


def area_file(form, stated, hour, hours, plant=PLANT):
    """Without an `hour` it has no times."""
    start = {} if hour is None else {"start": time(hour * HOUR)}
    write_unit, write_store = (_pypsa_unit, _pypsa_store) if form == "pypsa" else (_unit, _store)
    units = {name: write_unit(plant[name], stated[name]) for name in UNITS}
    stores = {name: write_store(plant[name], stated[name]) for name in STORES}
    file = {"time_periods": hours, "demand": 0, "reserves": 0}
    if form == "pypsa":
        file = {"solver": "pypsa", "tie_bus": {"t": "x"}, "buses": {"x": {}}, "shedding": {}}
    return file | start | dict(zip(TABLES[form], (units, stores), strict=True))


def _unit(unit, state):
    on = state.mw is not None
    fields = {
        **dict.fromkeys(("ramp_up_limit", "ramp_down_limit"), unit.ramp_mw),
        **dict.fromkeys(("ramp_startup_limit", "ramp_shutdown_limit"), unit.switching_mw),
        "time_up_minimum": unit.up_hours,
        "time_down_minimum": unit.down_hours,
        "unit_on_t0": int(on),
        "power_output_t0": state.mw or 0,
        "time_up_t0": state.hours * on,
        "time_down_t0": state.hours * (not on),
    }
    return unit_document(unit.least_mw, unit.most_mw, 10, **fields)


def _store(store, level_mwh):
    return store._asdict() | {"initial_mwh": level_mwh, "final_mwh": 0}


def _pypsa_unit(unit, state):
    on = state.mw is not None
    return {
        "bus": "x",
        "committable": True,
        "marginal_cost": 10,
        "p_nom": unit.most_mw,
        "p_min_pu": unit.least_mw / unit.most_mw,
        **{f"ramp_limit_{way}": unit.ramp_mw / unit.most_mw for way in ("up", "down")},
        **{f"ramp_limit_{w}": unit.switching_mw / unit.most_mw for w in ("start_up", "shut_down")},
        "min_up_time": unit.up_hours,
        "min_down_time": unit.down_hours,
        "p_init": state.mw or 0,
        "up_time_before": state.hours * on,
        "down_time_before": state.hours * (not on),
    }


def _pypsa_store(store, level_mwh):
    return {
        "bus": "x",
        "p_nom": store.discharge_mw,
        "p_min_pu": -store.charge_mw / store.discharge_mw,
        "max_hours": store.capacity_mwh / store.discharge_mw,
        "inflow": store.inflow_mw,
        "state_of_charge_initial": level_mwh,
    }


def measured(measurement, moment=time):
    if measurement.name in STORES:
        return {"at": moment(measurement.at), "level_mwh": measurement.value}
    state = {"on": int(measurement.value is not None), "mw": measurement.value or 0}
    return {"at": moment(measurement.at), "since": moment(measurement.since)} | state


def patch_of(form, name, said):
    return {TABLES[form][name in STORES]: {name: {"measured": said}}}


def rows_of(plan, name):
    series = plan.get("series")
    if name in UNITS:
        keys = ("status", "p") if series else ("on", "mw")
        rows = (
            series[f"generators/{name}/{k}"] if series else plan["thermal"][name][k] for k in keys
        )
        return [Row(mw if on > 0.5 else None) for on, mw in zip(*rows, strict=True)]
    if series:
        own = "p_dispatch", "p_store", "state_of_charge"
        rows = (series[f"storage_units/{name}/{key}"] for key in own)
    else:
        rows = (plan["storage"][name][key] for key in ("discharge_mw", "charge_mw", "level_mwh"))
    return [Row(given - taken, mwh) for given, taken, mwh in zip(*rows, strict=True)]


def opening_of(plan, name, first):
    """None unless the plan records one."""
    if name in UNITS:
        state = plan["initial"].get("x-units", {}).get(name, {}).get("openings", {}).get(str(first))
        return state and Standing(state["mw"] if state["on"] else None, state["periods"])
    key = f"storage_units/{name}/state_of_charge" if "series" in plan else name
    account = plan["initial"].get("x-accounts", {}).get(key, {})
    return account.get("openings_mwh", {}).get(str(first))
