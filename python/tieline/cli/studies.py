"""`generate`, `validate`, `check` and `central`: the commands that need no cluster."""

import json
import time
from functools import partial
from itertools import chain
from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

from typer import Argument, Exit, Option

from tieline.cli import options
from tieline.cli.exits import Status, tell
from tieline.client import BadRequestError

if TYPE_CHECKING:
    from tieline.study import Study

_SHOWN_VIOLATIONS = 20

# `Tie.reactance` in study/grid_file.py says what this gains, why it is off and when to turn it on.
Reactances = Annotated[
    bool,
    Option(
        "--reactances",
        help="Give the AC ties reactances, so that they obey Kirchhoff's laws. Every area's "
        "file consents to this.",
    ),
]


def generate(
    out: Annotated[Path, Argument(metavar="OUT", help="The folder to write.")],
    areas: Annotated[int, Option(help="The number of areas.")] = 12,
    generators: Annotated[
        str,
        Option(metavar="LOW:HIGH", help="The range for the number of thermal units in each area."),
    ] = "300:800",
    ties: Annotated[
        int | None, Option(help="The number of ties. The default is 30 for every twelve areas.")
    ] = None,
    periods: Annotated[int, Option(help="The number of periods.")] = 48,
    seed: Annotated[int, Option(help="The same seed gives the same files.")] = 1,
    period_minutes: Annotated[float, Option(help="The length of a period.")] = 60,
    start: Annotated[
        str | None,
        Option(
            metavar="TIME", help="The midnight UTC at which the study begins, if it has a date."
        ),
    ] = None,
    networks: Annotated[
        Literal["none", "some", "all"], Option(help="Which areas get a DC network.")
    ] = "some",
    buses: Annotated[
        int | None, Option(help="The number of buses in each network. The default is 4 to 40.")
    ] = None,
    money_scale: Annotated[float, Option(help="Multiply every cost by this.")] = 1.0,
    fleet: Annotated[
        Literal["synthetic", "pglib", "ferc", "ca", "rts_gmlc"],
        Option(
            help="Use synthetic units, or real ones from pglib-uc or from one of its data sets."
        ),
    ] = "synthetic",
    day: Annotated[
        Literal[
            "ordinary",
            "scarce",
            "shortage",
            "priced-shortage",
            "solar",
            "negative-prices",
            "price-steps",
            "open-borders",
            "small-areas",
            "large-units",
            "rival-stations",
        ],
        Option(help="An ordinary day, or one with a particular difficulty."),
    ] = "ordinary",
    updates: Annotated[
        int, Option(help="Add a chain of this many small forecast updates, as scenarios.")
    ] = 0,
    storage: Annotated[
        bool, Option("--storage", help="Give each area pumped stores, batteries and reservoirs.")
    ] = False,
    hydro_areas: Annotated[
        int,
        Option(help="Give this many areas 40 units, and 80 stores whose power exceeds their peak."),
    ] = 0,
    contingencies: Annotated[
        bool, Option("--contingencies", help="Have each network survive the loss of any one line.")
    ] = False,
    losses: Annotated[
        bool, Option("--losses", help="Give losses to the ties that have no reactance.")
    ] = False,
    flow_based: Annotated[
        bool, Option("--flow-based", help="Add a flow-based domain, with two rows for each area.")
    ] = False,
    standing_votes: Annotated[
        bool, Option("--standing-votes", help="Have every area let runs go on while it is absent.")
    ] = False,
    reactances: Reactances = False,
    # study/area_file.py says what this gains, why it is off and when to turn it on.
    share_offers: Annotated[
        bool,
        Option(
            "--share-offers",
            help="Have every area's file consent to sending its supply curve. Small areas then "
            "find cheaper schedules.",
        ),
    ] = False,
    as_json: options.Json = False,
) -> None:
    """Write a synthetic study. It has a feasible schedule unless you give --day shortage.

    It replaces or deletes only the files that it wrote itself, as `OUT/.generated` lists them, and
    that nobody has edited.
    """
    from tieline import generate as generator

    settings = generator.Settings(
        areas=areas,
        generators=options.generator_range(generators),
        ties=ties,
        periods=periods,
        seed=seed,
        period_minutes=period_minutes,
        networks=generator.Networks(networks),
        buses=buses,
        money_scale=money_scale,
        fleet=generator.Fleet(fleet),
        day=generator.Day(day),
        updates=updates,
        reactances=reactances,
        share_offers=share_offers,
        start=options.time("--start", start) if start else None,
        storage=storage,
        hydro_areas=hydro_areas,
        contingencies=contingencies,
        losses=losses,
        flow_based=flow_based,
        standing_votes=standing_votes,
    )
    study = generator.generate(out, settings)
    ties, scenarios = len(study.grid["ties"]), list(study.scenarios)
    tell(
        f"{out}: {areas} areas, {ties} ties and {periods} periods. "
        f"Scenarios: {', '.join(scenarios) or 'none'}.",
        {"areas": areas, "ties": ties, "periods": periods, "scenarios": scenarios},
        as_json=as_json,
    )


def validate(
    study: options.StudyFolder,
    area: Annotated[
        str | None, Option(metavar="NAME", help="Check the grid and this area's files alone.")
    ] = None,
    as_json: options.Json = False,
) -> None:
    """Check a study's files, and every scenario's. It needs no cluster."""
    from tieline.operations.health.outlook import Outlook
    from tieline.study import load_study, scenario_names
    from tieline.study.remarks import remarks_on

    only = None if area is None else [area]
    loaded, scenarios = _with_every_areas_fault(study, only), scenario_names(study)
    outlook = Outlook()
    for each in chain([loaded], (load_study(study, name, only, loaded) for name in scenarios)):
        each.check_horizon()
        outlook.add_study(each)
    areas, ties, periods = len(loaded.areas), len(loaded.grid.ties), loaded.grid.periods
    text = (
        f"{study} is valid: {area or f'{areas} areas'}, {ties} ties, "
        f"{periods} periods and {len(scenarios)} scenarios."
    )
    exchanges = [n for n, tie in loaded.grid.ties.items() if tie.kind == "ac" and not tie.reactance]
    if exchanges:
        text += (
            f"\nAC ties without a reactance: {len(exchanges)}. "
            "They are scheduled exchanges, whose physical flows will differ."
        )
    timed, untranslated = _slow_solvers(loaded)
    for file, reason in untranslated.items():
        text += f"\n{file} is solved by PyPSA's own model, which is much slower, because {reason}."
    if timed:
        text += (
            f"\nSolvers that can run out of time: {', '.join(timed)}. A plan that one returns at "
            "its limit is used only within 2% of the optimum. `tieline conform` shows their gaps."
        )
    facts = {"areas": areas, "ties": ties, "periods": periods, "scenarios": scenarios}
    facts |= {"solvers_with_time_limits": timed, "not_translated": untranslated}
    facts |= {"ac_ties_without_reactance": exchanges}
    notes = outlook.notes()
    for name, content in loaded.area_json.items():
        notes += remarks_on(f"areas/{name}.json", json.loads(content))
    facts |= {"notes": notes, "series_ends": outlook.series_ends()}
    tell("\n".join([text, *notes]), {"valid": True, **facts}, as_json=as_json)


def _with_every_areas_fault(folder: Path, only: list[str] | None) -> "Study":
    """Before an upgrade, each area's file may lack other lines."""
    from tieline.study import InputError, load_study

    try:
        return load_study(folder, only=only)
    except InputError as first:
        others = []
        for name in only or load_study(folder, only=[]).grid.areas:
            try:
                load_study(folder, only=[name])
            except InputError as error:
                others += [f"\n{error}"] * (error.file != first.file)
        raise InputError(first.file, first.field, first.reason + "".join(others)) from None


def _slow_solvers(study: "Study") -> tuple[list[str], dict[str, str]]:
    """The files of the areas whose own solver is anything but a linear programme, and why the
    built-in solver cannot stand in for some that it otherwise would."""
    from tieline.area.model.translation import Translates, UntranslatableError
    from tieline.common.solver_interface import Solver
    from tieline.study import OwnFile

    files, reasons = [], {}
    for name, file in study.areas.items():
        if isinstance(file, OwnFile):
            engine = file.check(study.brief(name))
            if isinstance(engine, Translates):
                try:
                    engine.translation()
                    continue
                except UntranslatableError as error:
                    reasons[f"areas/{name}.json"] = str(error)
            if not (isinstance(engine, Solver) and engine.can_relax and not engine.decisions):
                files.append(f"areas/{name}.json")
    return files, reasons


def check(
    study: options.StudyFolder,
    result: Annotated[Path, Argument(metavar="RESULT", help="A result folder.")],
    scenario: options.Scenario = "",
    from_period: Annotated[
        int,
        Option(
            metavar="K", help="For an intraday result, the first period that the run could change."
        ),
    ] = 0,
    base: Annotated[
        Path | None,
        Option(
            metavar="RESULT",
            help="For an intraday result, the result folder of the version before it.",
        ),
    ] = None,
    # Off because it solves a linear programme for each area, where the rest is arithmetic. Turn it
    # on before money changes hands at those prices. See journal/end-prices.md.
    prices: Annotated[
        bool,
        Option(
            "--prices",
            help="Also check that each end price is a marginal cost, to 1%. That leaves out "
            "an area with an unknown one, and an engine with its own format that only takes bids.",
        ),
    ] = False,
    engines: options.Engines = None,
    as_json: options.Json = False,
) -> None:
    """Check a result and calculate its cost. The exit status is 1 if it is invalid."""
    from tieline.reference.audit import audit, last_corrected_period
    from tieline.reference.outages import noted_outages
    from tieline.reference.prices import wrong_prices
    from tieline.study import AreaFile, InputError, load_study, read_result

    if from_period and base is None:
        raise BadRequestError("--from-period: needs --base")
    earlier = read_result(base) if base else None
    loaded = load_study(study, scenario).with_programs(options.programs(engines))
    found = read_result(result)
    if prices and found.end_prices is None:
        raise BadRequestError(f"--prices: {result / 'schedule.json'} has no end_prices")
    unjudged: list[str] = []
    also = partial(wrong_prices, unjudged=unjudged) if prices else None

    def ask_for_options(problem: str = "") -> None:
        if (first := last_corrected_period(loaded, found)) > from_period:
            raise BadRequestError(
                f"{problem}{result}: begins period {first} from a measurement or a late outage, "
                f"and cannot be judged from before that: give --from-period {first} or the run's "
                "own, with --base"
            )

    outages = noted_outages(found)
    try:
        verdict = audit(loaded, found, from_period, earlier, also=also, outages=outages)
    except InputError as error:  # A measured file need not have the kept periods.
        ask_for_options(f"{error}\n")
        raise
    if verdict.violations:
        ask_for_options()
    if verdict.corrected and not as_json:
        print(f"The plans began from the real state of {', '.join(verdict.corrected)}.")
    if verdict.outages and not as_json:
        print(f"The plans were made under recorded outages of {', '.join(verdict.outages)}.")
    if unjudged and not as_json:
        print(
            f"The prices of {', '.join(unjudged)} were not checked. Ties with a reactance need "
            "every area's valid plan, and a model that the built-in solver can express."
        )
    violations = [str(violation) for violation in verdict.violations]
    if as_json:
        figures = {"cost": verdict.cost, "mismatch_mw": verdict.mismatch_mw}
        figures |= {"shed_mwh": verdict.shed_mwh, "reserve_short_mwh": verdict.reserve_short_mwh}
        for file in (file for file in loaded.areas.values() if not isinstance(file, AreaFile)):
            figures["reserve_short_mwh"] = None  # No own solver tells it.
            if file.document.get("shedding") is None:
                figures["shed_mwh"] = None
        figures |= {
            "overload_mwh": verdict.overload_mwh,
            "physical_error_mw": verdict.physical_error_mw,
        }
        lists = {"violations": violations, "unchecked": verdict.unchecked}
        lists |= {
            "unchecked_prices": unjudged,
            "outages": verdict.outages,
            "corrected": verdict.corrected,
        }
        print(json.dumps({"valid": verdict.valid, **figures, **lists}))
    elif violations:
        print(*violations[:_SHOWN_VIOLATIONS], f"Violations: {len(violations)}.", sep="\n")
        for area in sorted({*found.absent} & {v.where.split("/")[0] for v in verdict.violations}):
            print(f"{area} was absent, so its plan is for the files and the scenario of its vote.")
        if found.start and not base:
            print("If its run kept periods of an earlier version, give --from-period and --base.")
    elif verdict.unchecked:
        print(
            f"The result lacks the plans of absent areas: {', '.join(verdict.unchecked)}. "
            "Every other plan is feasible and agrees with the schedule."
        )
    else:
        print(f"Every plan is feasible and every tie agrees. The cost is {verdict.cost:,.2f}.")
        if verdict.physical_error_mw is not None:
            print(f"Physical flows are within {verdict.physical_error_mw:.2f} MW of the schedule.")
        if round(verdict.shed_mwh + verdict.reserve_short_mwh, 2):
            print(
                f"That includes {verdict.shed_mwh:,.2f} MWh of LOAD SHEDDING "
                f"and {verdict.reserve_short_mwh:,.2f} MWh of RESERVE SHORTFALL."
            )
        if round(verdict.overload_mwh, 2):
            print(f"That includes {verdict.overload_mwh:,.2f} MWh of LINE OVERLOAD.")
    if violations:
        raise Exit(Status.INVALID_RESULT)


def central(
    study: options.StudyFolder,
    scenario: options.Scenario = "",
    time_limit: Annotated[
        str, Option(metavar="TIME", help="Stop the search after this long.")
    ] = "600s",
    gap: Annotated[float, Option(min=0, max=1, help="Stop at this proven relative gap.")] = 1e-4,
    threads: Annotated[int, Option(min=1, help="The number of threads for the solver.")] = 1,
    # Skips the search. The relaxation of 6,457 units took 93 s, and the whole solve of another
    # study, of 6,870 units, took 372 s. The gain on one and the same study was not measured. It is
    # off because it gives no schedule. Turn it on if a lower bound is enough. See
    # journal/plain-model.md.
    relax: Annotated[
        bool, Option("--relax", help="Solve only the LP relaxation, for a lower bound.")
    ] = False,
    # Gives the search a unit commitment to begin from. The gain was not measured. It is off because
    # it needs an earlier result. Use it to see whether a run's result can be bettered.
    # journal/plain-model.md says how a search takes its start.
    start: Annotated[
        Path | None,
        Option(metavar="RESULT", help="Start from the unit commitment in this result folder."),
    ] = None,
    out: options.Out = None,
    as_json: options.Json = False,
) -> None:
    """Solve all areas as one problem, for reference. The exit status is 3 if that fails."""
    from tieline.reference.central import Outcome, relax_central, solve_central
    from tieline.study import load_study, read_result, write_result

    if relax and out:
        raise BadRequestError("--out: with --relax there is only a bound, and no result to write")
    limit_s = options.seconds("--time-limit", time_limit)
    options.check_out(out)
    loaded, first = load_study(study, scenario), read_result(start) if start else None
    started = time.monotonic()
    if relax:
        found = relax_central(loaded, limit_s)
    else:
        found = solve_central(loaded, limit_s, gap, threads, start=first)
    seconds = round(time.monotonic() - started, 3)
    if out and found.result:
        write_result(out, found.result)
    report = {
        "outcome": found.outcome.value,
        "cost": found.cost,
        "bound": found.bound,
        "gap": found.gap,
        "seconds": seconds,
    }
    lines = (f"{name:<8}{value}" for name, value in report.items() if value is not None)
    print(json.dumps(report) if as_json else "\n".join(lines))
    if not found.result and found.outcome != Outcome.RELAXED:
        raise Exit(Status.REFUSED)
