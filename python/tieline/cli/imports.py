"""`import-network`, `import-matpower` and `import-rts-gmlc`: studies from other formats."""

from pathlib import Path
from typing import TYPE_CHECKING, Annotated, Literal

from typer import Argument, Option

from tieline.cli import options
from tieline.cli.exits import tell

if TYPE_CHECKING:
    from tieline.generate import GeneratedStudy

Folder = Annotated[Path, Argument(metavar="OUT", help="The folder to write.")]
Reactances = Annotated[
    bool | None,
    Option(
        "--reactances/--no-reactances",
        help="Have the AC ties obey Kirchhoff's laws, with every area's consent, or take them for "
        "scheduled exchanges. You must choose if they form a loop.",
    ),
]
_NAMED = 5  # of the things under each remark


def import_network(
    file: Annotated[
        Path,
        Argument(metavar="FILE", help="CGMES as a .zip or a folder, UCTE-DEF or PSS/E RAW."),
    ],
    out: Annotated[Path, Argument(metavar="OUT", help="The study to write, join or refresh.")],
    units: Annotated[
        list[Path] | None,
        Option(
            metavar="CSV",
            help="The units' costs and commitment data, in the template that an import writes. "
            "Repeat it for several tables.",
        ),
    ] = None,
    by: Annotated[
        Literal["area", "country"] | None,
        Option(help="Form areas from these. The default is whichever the file has more of."),
    ] = None,
    area: Annotated[
        str | None, Option(metavar="NAME", help="Take the whole file for this one operator's.")
    ] = None,
    only: Annotated[
        str | None, Option(metavar="NAME", help="Import only this one of the file's areas.")
    ] = None,
    reactances: Annotated[
        bool | None,
        Option(
            "--reactances/--no-reactances",
            help="Have the AC ties obey Kirchhoff's laws, and write the areas' consent to that, "
            "or take them for scheduled exchanges. They have reactances by default, "
            "and a refresh keeps the choice.",
        ),
    ] = None,
    periods: Annotated[int | None, Option(help="Periods in a new study, by default 24.")] = None,
    period_minutes: Annotated[int | None, Option(help="Their length, by default 60.")] = None,
    start: Annotated[
        str | None, Option(metavar="TIME", help="When a new study begins, with its zone.")
    ] = None,
    decimal: Annotated[
        Literal["point", "comma"] | None,
        Option(help="The table's decimal mark, if that is in doubt."),
    ] = None,
    as_json: options.Json = False,
) -> None:
    """Write a study from an operator's grid model, or refresh its network in one."""
    from tieline.generate import grid_model

    begins = options.time("--start", start) if start else None
    choices = grid_model.Choices(
        units or (), decimal, by, area, only, reactances, periods, period_minutes, begins
    )
    found = grid_model.import_network(file, out, choices)
    areas = _some(
        [f"{name} ({buses:,} bus{'es' * (buses > 1)})" for name, buses in found.buses.items()]
    )
    lines = [
        f"{out}: imported {areas}. The study has {found.ties} ties and {found.periods} periods."
    ]
    lines += [f"{heading}: {_some(names)}." for heading, names in found.remarks.items()]
    if any(len(names) > _NAMED for names in found.remarks.values()):
        lines.append(f"{out / grid_model.REMARKS} names them all.")
    if found.warnings:
        lines.append(f"{out / grid_model.LOG} has what pypowsybl said of the file.")
    if found.consents:
        lines.append(
            f"The files of {_some(found.consents)} consent to share_market_flows, which ties with "
            "reactances need. To reveal less, import again with --no-reactances."
        )
    if found.template:
        lines.append(f"Fill in {found.template}, and import again with --units {found.template}.")
    facts = vars(found) | {"template": found.template and str(found.template)}
    tell("\n".join(lines), facts, as_json=as_json)


def _some(names: list[str]) -> str:
    return ", ".join(names[:_NAMED]) + f" and {len(names) - _NAMED:,} more" * (len(names) > _NAMED)


def import_matpower(
    case: Annotated[
        str,
        Argument(metavar="CASE", help="A .m or .mat file, or a pglib-opf case like case793_goc."),
    ],
    out: Folder,
    by: Annotated[
        Literal["area", "zone", "network"] | None,
        Option(
            help="Form areas from the buses' area or zone numbers, or by cutting the network where "
            "few lines cross. The default is area, or zone if the case has only one area."
        ),
    ] = None,
    areas: Annotated[
        int | None,
        Option(help="Merge the smallest areas, or cut the largest, until there are this many."),
    ] = None,
    date: Annotated[
        str, Option(help="The day in pglib-uc's FERC data whose load profile is used.")
    ] = "2015-07-01",
    periods: Annotated[int, Option(help="Hours in the horizon.")] = 48,
    reactances: Reactances = None,
    contingencies: Annotated[
        bool,
        Option(
            "--contingencies",
            help="Give every branch an emergency rating, and have each area survive the loss of "
            "any of its own (N-1). With --reactances, this implies --share-equivalent.",
        ),
    ] = False,
    share_equivalent: Annotated[
        bool,
        Option(
            "--share-equivalent",
            help="With --reactances, have every area consent to sharing its equivalent.",
        ),
    ] = False,
    regional_loads: Annotated[
        bool, Option("--regional-loads", help="Give each area a load shape of its own.")
    ] = False,
    wind: Annotated[
        float, Option(help="Wind power to install in each area, as a share of its peak load.")
    ] = 0,
    seed: Annotated[int, Option(help="The seed of the load shapes and the wind.")] = 1,
    as_json: options.Json = False,
) -> None:
    """Write a study from a MATPOWER case."""
    from tieline.generate.public import Additions, matpower_study

    additions = Additions(contingencies, share_equivalent, regional_loads, wind, seed)
    study, remarks = matpower_study(
        case, by, areas, date, periods, reactances=reactances, additions=additions
    )
    _write(study, out, remarks, as_json=as_json)


def import_rts_gmlc(
    out: Folder,
    date: Annotated[
        str, Option(help="The first day: one of the twelve in pglib-uc.")
    ] = "2020-07-06",
    period_minutes: Annotated[int, Option(help="The length of a period: an hour, or a part.")] = 60,
    storage: Annotated[
        bool,
        Option(
            "--storage/--no-storage",
            help="Keep the battery and give the hydro units reservoirs, or follow pglib-uc.",
        ),
    ] = True,
    reactances: Reactances = None,
    as_json: options.Json = False,
) -> None:
    """Write two days of the RTS-GMLC test system as a study of three areas."""
    from tieline.generate.public import rts_gmlc_study

    study = rts_gmlc_study(
        date, reactances=reactances, period_minutes=period_minutes, storage=storage
    )
    _write(study, out, [], as_json=as_json)


def _write(study: "GeneratedStudy", out: Path, remarks: list[str], *, as_json: bool) -> None:
    study.write(out)
    buses = [len(area["network"]["load_share"]) for area in study.areas.values()]
    ties, periods = len(study.grid["ties"]), study.grid["periods"]
    summary = (
        f"{out}: {len(buses)} areas of {min(buses)} to {max(buses)} buses, "
        f"{ties} ties and {periods} periods."
    )
    figures = {"areas": len(buses), "buses": buses, "ties": ties, "periods": periods}
    tell("\n".join([summary, *remarks]), figures | {"remarks": remarks}, as_json=as_json)
