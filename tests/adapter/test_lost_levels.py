"""A model file whose stores change between the runs of a day."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest
from tieline.area.engines.own.model import OwnModel
from tieline.area.model.inputs import AreaInputs
from tieline.area.model.plan import Plan
from tieline.area.validator import validate
from tieline.solvers.relaxation import prices_only
from tieline.study import InputError, load_study

from tests.cluster.rig import write_json

HOURS = range(6)


def lake(level: str = "lake", first: int = 0, mwh: int = 200) -> str:
    """It has its initial level at the start of period `first`."""

    return "".join(
        f" s{t}: {level}_{t} + water_{t} "
        + (f"= {mwh}\n" if t == first else f"- {level}_{t - 1} = 0\n")
        for t in HOURS[first:]
    )


def run(
    folder: Path,
    rows: str,
    from_period: int = 0,
    base: Plan | None = None,
    balances: str = "",
    **fields: object,
) -> Plan:
    """Gas gets dearer through the day, so a lake's water is kept for the evening."""
    supply = {t: f"gas_{t} + water_{t}" if f"water_{t}" in rows else f"gas_{t}" for t in HOURS}
    balances = balances or "".join(f" b{t}: {supply[t]} - link_{t} = 100\n" for t in HOURS)
    costs = " + ".join(f"{50 + t} gas_{t}" for t in HOURS)
    ties = {"link": {"from": "own", "to": "town", "limit_mw": 0}}
    write_json(folder / "grid.json", {"periods": 6, "areas": ["own", "town"], "ties": ties})
    file = {"solver": "model-file", "model_file": "own.lp", "typical_price": 50, "shedding": {}}
    write_json(folder / "areas/own.json", file | {"exports": {"link": "link_{t}"}} | fields)
    (folder / "areas/own.lp").write_text(f"Min\n {costs}\nst\n{balances}{rows}End")
    inputs = AreaInputs.from_study(load_study(folder, only=["own"]), "own", from_period, base)
    model = OwnModel(inputs)
    terms = prices_only(np.zeros(model.terms.shape), 0)
    made = model.plan(model.solve(terms, model.nothing_fixed(), integral=True))
    plan = Plan.from_json("own", 6, made.to_json())
    assert validate(inputs, plan).violations == ()
    return plan


@pytest.mark.parametrize(
    ("earlier", "level"),
    [([""], "lake"), ([lake(), ""], "lake"), ([lake()], "level")],
    ids=["added", "back", "renamed"],
)
def test_a_store_that_no_plan_has_followed_is_not_taken_for_empty(
    tmp_path: Path, earlier: list[str], level: str
) -> None:
    plan = None
    for from_period, rows in enumerate(earlier):
        plan = run(tmp_path, rows, from_period, plan)
    with pytest.raises(InputError, match=rf"own\.json.*model_file.*{level}_2"):
        run(tmp_path, lake(level), 3, plan)
    for from_period in (3, 4, 5):  # This is the remedy that the error gives.
        plan = run(tmp_path, lake(level, first=3), from_period, plan)
        assert plan.series["water_{t}"].sum() == pytest.approx(200)


def test_a_store_that_has_run_dry_is_accepted(tmp_path: Path) -> None:
    plan = run(tmp_path, dry := lake() + " flood: water_0 + water_1 = 200\n")
    assert run(tmp_path, dry, 4, plan).series["lake_{t}"].tolist() == [100, 0, 0, 0, 0, 0]


def test_a_unit_that_is_added_was_off_whatever_its_model_says_of_the_past(tmp_path: Path) -> None:
    ramps = "".join(f" r{t}: water_{t} - water_{t - 1} <= 30\n" for t in HOURS[1:])
    plan = run(tmp_path, f" r0: water_0 >= 50\n{ramps}", 3, run(tmp_path, ""))
    assert plan.series["water_{t}"].tolist() == [0, 0, 0, 30, 60, 90]


BY_BOUND = "".join(f" s{t}: lake_{t + 1} - lake_{t} + water_{t} = 0\n" for t in HOURS)
BY_BOUND += "Bounds\n lake_0 = 200\n"
BY_TWO_LEVELS = " o0: open_0 = 200\n" + "".join(
    f" c{t}: close_{t} - open_{t} + water_{t} = 0\n"
    + f" o{t}: open_{t} - close_{t - 1} = 0\n" * (t > 0)
    for t in HOURS
)


@pytest.mark.parametrize("comes_back", [False, True])
@pytest.mark.parametrize("rows", [BY_BOUND, BY_TWO_LEVELS], ids=["a bound", "two levels"])
def test_however_the_model_gives_the_level(tmp_path: Path, rows: str, comes_back: bool) -> None:
    earlier = run(tmp_path, "", 1, run(tmp_path, rows)) if comes_back else run(tmp_path, "")
    with pytest.raises(InputError, match="no published plan"):
        run(tmp_path, rows, 3, earlier)
    assert run(tmp_path, rows, 3, run(tmp_path, rows)).series["water_{t}"].sum() > 199


def test_a_store_may_stand_in_the_balance_of_power(tmp_path: Path) -> None:
    def balances(mwh: int) -> str:
        demand = [100 - mwh, 100, 100, 100, 100, 100]
        change = [f"- lake_{t}" + f" + lake_{t - 1}" * (t > 0) for t in HOURS]
        return "".join(f" b{t}: gas_{t} {change[t]} - link_{t} = {demand[t]}\n" for t in HOURS)

    without = run(tmp_path, "", 1, run(tmp_path, "", balances=balances(200)))
    with pytest.raises(InputError, match="lake_2"):
        run(tmp_path, "", 3, without, balances(200))


def test_a_unit_whose_ramp_is_an_equation_may_come_back(tmp_path: Path) -> None:
    ramps = " r0: water_0 = 60\n" + "".join(
        f" r{t}: water_{t} - water_{t - 1} - up_{t} + down_{t} = 0\n" for t in HOURS[1:]
    )
    without = run(tmp_path, "", 1, run(tmp_path, ramps))
    with pytest.raises(InputError, match=r"water_2.*`stores`"):
        run(tmp_path, ramps, 3, without)
    run(tmp_path, ramps, 3, without, stores=[])


def test_a_store_that_inequalities_carry_is_not_taken_for_empty(tmp_path: Path) -> None:
    with pytest.raises(InputError, match="lake_2"):
        run(tmp_path, lake().replace("=", "<="), 3, run(tmp_path, ""))


@pytest.mark.parametrize("rows", [lake(), lake().replace("=", "<="), lake(mwh=0)])
def test_a_declared_store_must_have_been_followed(tmp_path: Path, rows: str) -> None:
    stores = ["lake_{t}"]
    first = run(tmp_path, rows, stores=stores)
    for earlier in run(tmp_path, ""), run(tmp_path, "", 1, first):
        with pytest.raises(InputError, match="lake_2"):
            run(tmp_path, rows, 3, earlier, stores=stores)
    if first.series["lake_{t}"].any():  # It was left out only of periods that are open again.
        run(tmp_path, rows, 3, run(tmp_path, "", 3, first), stores=stores)
    with pytest.raises(InputError, match=r"stores.laek_\{t\}: is no series"):
        run(tmp_path, rows, stores=["laek_{t}"])


def test_the_inflow_may_be_revised_for_the_period_in_which_a_store_ran_dry(tmp_path: Path) -> None:
    plan = run(tmp_path, dry := lake() + " flood: water_0 + water_1 = 200\n")
    run(tmp_path, dry.replace("- lake_0 = 0", "- lake_0 = -1"), 4, plan)


def test_a_unit_with_a_minimum_may_be_added_with_a_count_of_its_fuel(tmp_path: Path) -> None:
    counts = "".join(
        f" c{t}: burnt_{t} - water_{t}{f' - burnt_{t - 1}' * (t > 0)} = 0\n" for t in HOURS
    )
    bounds = "".join(f" water_{t} >= 20\n" for t in HOURS)
    run(tmp_path, f"{counts}Bounds\n{bounds}", 3, run(tmp_path, ""), stores=[])


def test_a_store_may_come_back_to_a_plant_that_ran_on_its_river(tmp_path: Path) -> None:
    least = "".join(f" m{t}: water_{t} >= 10\n" for t in HOURS)
    river = "".join(f" s{t}: water_{t} = 10\n" for t in HOURS)
    dammed = lake(mwh=210).replace("= 0", "= 10") + least
    with pytest.raises(InputError, match="lake_2"):
        run(tmp_path, dammed, 3, run(tmp_path, river, 1, run(tmp_path, dammed)))


def test_a_store_that_comes_back_with_a_revised_inflow_is_not_taken_for_empty(
    tmp_path: Path,
) -> None:
    river = "".join(f" s{t}: water_{t} = 10\n" for t in HOURS)
    dammed = lake(mwh=210).replace("= 0", "= 10") + "".join(
        f" m{t}: water_{t} >= 10\n" for t in HOURS
    )
    without = run(tmp_path, river, 1, run(tmp_path, dammed))
    with pytest.raises(InputError):
        run(tmp_path, dammed.replace("lake_0 = 10", "lake_0 = 11"), 3, without)


def test_a_store_that_returns_after_a_plan_without_marks_is_not_taken_for_empty(tmp_path):
    stores = ["lake_{t}"]

    def unmarked(plan):
        return replace(plan, series={n: x for n, x in plan.series.items() if "history/" not in n})

    first = run(tmp_path, rows := lake().replace("=", "<="))
    with pytest.raises(InputError, match="lake_2"):
        run(tmp_path, rows, 3, unmarked(run(tmp_path, "", 1, first)), stores=stores)
    run(tmp_path, rows, 3, unmarked(first), stores=stores)
    dry = rows + " flood: water_0 + water_1 = 200\n"
    run(tmp_path, dry, 3, unmarked(run(tmp_path, dry)), stores=stores)


def test_a_store_that_has_really_spilled_everything_goes_on(tmp_path):
    rows = lake().replace("=", "<=") + " idle: water_0 + water_1 = 0\nBounds\n lake_1 = 0\n"
    assert (
        not run(tmp_path, rows, 3, run(tmp_path, rows + " lake_0 = 200\n"))
        .series["water_{t}"]
        .any()
    )
