"""What becomes of each of PyPSA's input attributes that is no field in file.py.

A test compares these with PyPSA's own tables, and fails when a release adds one.
"""

_CAPACITIES = "p_nom", "s_nom", "e_nom"

# These have no effect on a linear dispatch of fixed capacities, or none without an unsupported one.
IDLE = frozenset({
    "name", "b", "build_year", "capital_cost", "control", "discount_rate", "fom_cost", "g",
    "lifetime", "location", "overnight_cost", "q_set", "tap_side", "terrain_factor", "unit",
    "v_ang_min", "v_mag_pu_max", "v_mag_pu_min", "v_mag_pu_set", "weight", "cyclic_delay",
    "maintenance_duration", "maintenance_events", "maintenance_pu",
    "cyclic_state_of_charge_per_period", "e_cyclic_per_period", "e_initial_per_period",
    "state_of_charge_initial_per_period",
    *(f"{capacity}_{limit}" for capacity in _CAPACITIES for limit in ("min", "max", "set")),
})  # fmt: skip
ALSO_IDLE = {
    "buses": {"x", "y"},
    "links": {"stand_by_cost", "start_up_cost", "shut_down_cost", "min_up_time", "min_down_time"},
}
# What these do is written into other fields, by PyPSA itself or by convert.py.
ABSORBED = frozenset({"active", "carrier", "length", "num_parallel", "r", "tap_position", "type"})
# Of all those, these are written after all, since a patch may add a budget.
COUNTED = {
    "generators": {"carrier"},
    "storage_units": {"carrier"},
    "stores": {"carrier"},
    "global_constraints": {"type"},
}
# A network is refused if one of these is still off its default after equivalents.py.
UNSUPPORTED = frozenset({
    "delay", "e_sum_max", "e_sum_min", "investment_period", "maintainable",
    "marginal_cost_quadratic", "p_dispatch_set", "p_store_set", "phase_shift_max",
    "phase_shift_min", "sign",
    *(f"{capacity}_{way}" for capacity in _CAPACITIES for way in ("extendable", "mod")),
})  # fmt: skip
ALSO_UNSUPPORTED = {
    "links": {
        "committable", "up_time_before", "down_time_before", "ramp_limit_start_up",
        "ramp_limit_shut_down",
    },
    "global_constraints": {"bus"},
}  # fmt: skip
