"""A study: every operator's files side by side in one folder."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field, replace
from functools import partial
from pathlib import Path
from typing import Self

from tieline.common.known_fields import COMMENT_PREFIX
from tieline.external.program import SOLVER, ExternalProgram
from tieline.study.area_file import AreaFile, parse_area_sources
from tieline.study.documents import Source, validated
from tieline.study.errors import FieldError, InputError
from tieline.study.fields import check_file_name
from tieline.study.grid_file import GridFile, parse_grid
from tieline.study.joined import JoinedNetwork, check_joined, joined_areas
from tieline.study.meshed import base_of_ties, meshed_ties, needs_outside
from tieline.study.model_file import SUFFIXES, read_area_source
from tieline.study.network import Network
from tieline.study.own_file import OwnFile
from tieline.study.own_network import own_network
from tieline.study.placing import place
from tieline.study.timeline import since_midnight_ms
from tieline.study.times import DAY_MS, unix_ms
from tieline.v1 import border_pb2, coordinator_pb2


@dataclass(frozen=True)
class Study:
    """A checked study, with one scenario's patches applied or none."""

    scenario: str  # empty for none
    grid: GridFile
    grid_patch: coordinator_pb2.GridPatch  # what the scenario changes in grid.json
    areas: dict[str, AreaFile | OwnFile]
    # The bytes that were checked, by area, as its gateway takes them. No patch is an empty one.
    area_json: dict[str, bytes]
    patch_json: dict[str, bytes]
    # By area. They come from whoever gave the command, never from the study's files.
    programs: Mapping[str, ExternalProgram] = field(default_factory=dict)

    def with_programs(self, programs: Mapping[str, ExternalProgram]) -> Self:
        """Give areas their external programs, or raise InputError if one lacks or cannot use it."""
        for name in sorted(programs.keys() - {*self.grid.areas}):
            raise InputError("--engine", "", f"{name!r} is not among the areas of grid.json")
        for name, solver in self.own_solvers.items():
            if (solver == SOLVER) != (name in programs):
                needs = (
                    f"no --engine for {name}" if name in programs else f"--engine {name}=COMMAND"
                )
                raise InputError(f"areas/{name}.json", "solver", f"{solver!r} needs {needs}")
        return replace(self, programs=programs)

    @property
    def own_solvers(self) -> dict[str, str]:
        """The solver of each area that brings its own."""
        return {name: file.solver for name, file in self.areas.items() if isinstance(file, OwnFile)}

    @property
    def worker_solvers(self) -> dict[str, str]:
        """What each area's workers must be set up with, where that is not the default."""
        return self.own_solvers | {name: p.as_solver() for name, p in self.programs.items()}

    def check_horizon(self) -> None:
        """Raise InputError if a file does not reach over the horizon of grid.json."""
        for name, file in self.areas.items() if self.grid.start else ():
            if isinstance(file, AreaFile):
                place(name, file, self.brief(name))
            elif file.document.get("start") or since_midnight_ms(self.brief(name)):
                # The empty document is the past.
                validated(partial(file.open, self.brief(name)), {}, f"areas/{name}.json")

    def brief(self, area: str, from_period: int = 0) -> border_pb2.Brief:
        """What the coordinator would tell an area about a run, less the run's own identifiers."""
        self.grid.check_period(from_period)
        return brief_of(self.grid, area, self.scenario, from_period)

    def add_outside(self, area: str, brief: border_pb2.Brief) -> None:
        """Give a brief the equivalent that a survey would, if the area has a use for it and the
        study has all the files."""
        file = self.areas[area]
        if not (isinstance(file, AreaFile) and needs_outside(file.network, brief)):
            return
        (group,) = (names for names in joined_areas(self.grid) if area in names)
        if {*group} <= self.areas.keys():
            ties = {tie.name: tie for name in group for tie in self.grid.ties_of(name)}
            joined = JoinedNetwork({n: self._network(n, brief) for n in group}, [*ties.values()])
            names = [brief.ties[tie].name for tie in meshed_ties(brief)]
            brief.outside.CopyFrom(joined.outside(area, names, brief.from_period))

    def _network(self, area: str, run: border_pb2.Brief) -> Network | None:
        """Over a run's horizon, and on the ties' base."""
        file, brief = self.areas[area], self.brief(area, run.from_period)
        brief.day_ms = run.day_ms
        if isinstance(file, OwnFile):
            return own_network(file.check(brief), brief)
        network = place(area, file, brief).network
        return network and network.on_base(base_of_ties(brief))


def brief_of(
    grid: GridFile, area: str, scenario: str = "", from_period: int = 0
) -> border_pb2.Brief:
    return border_pb2.Brief(
        scenario=scenario,
        periods=grid.periods,
        start_unix_ms=unix_ms(grid.start),
        period_ms=grid.period_ms,
        day_ms=DAY_MS,
        from_period=from_period,
        ties=grid.ties_of(area),
    )


def scenario_names(folder: Path) -> list[str]:
    """The study's scenarios, sorted. Hidden folders are not scenarios."""
    return sorted(path.name for path in folder.glob("scenarios/[!.]*") if path.is_dir())


def load_study(
    folder: Path,
    scenario: str | None = None,
    only: Sequence[str] | None = None,
    base: Study | None = None,
) -> Study:
    """Read and check a study, or the part that concerns `only` some areas, or raise InputError.

    A scenario is read faster with `base`, the same study without one.
    """
    patches = _read_patches(folder, scenario) if scenario else {}
    public = patches.pop("grid.json", None)
    grid = parse_grid(Source.read(folder / "grid.json"), public)
    grid_patch = grid.patch_message(public.decode() if public else {})
    areas, area_json, patch_json = {}, {}, {}
    for name in set(only or ()) - set(grid.areas):
        raise InputError(str(folder / "grid.json"), "areas", f"does not list {name!r}")
    for name in grid.areas:
        patch = patches.pop(file := f"areas/{name}.json", None)
        if only is not None and name not in only:
            continue
        source = read_area_source(folder / file)
        read = base.areas[name] if base and base.area_json.get(name) == source.content else None
        areas[name] = parse_area_sources(brief_of(grid, name), source, patch, unpatched=read)
        area_json[name] = source.content
        patch_json[name] = patch.content if patch else b""
    for stray in patches.values():
        raise InputError(stray.name, "", "patches an area that is not among grid.json's areas")
    check_joined(grid, areas)
    return Study(scenario or "", grid, grid_patch, areas, area_json, patch_json)


def _read_patches(folder: Path, scenario: str) -> dict[str, Source]:
    """A scenario's patches, by the file that each applies to."""
    try:
        check_file_name(scenario)
    except FieldError as error:
        raise InputError(str(folder / "scenarios"), "scenario", str(error)) from None
    root = folder / "scenarios" / scenario
    if not root.is_dir():
        known = ", ".join(scenario_names(folder)) or "none"
        raise InputError(str(root), "", f"unknown scenario {scenario!r}; the study has {known}")
    paths = [*root.glob("grid.json"), *sorted(root.glob("areas/[!.]*.json"))]
    _refuse_strays(root, paths)
    patches = {
        path.relative_to(root).as_posix(): read_area_source(path, is_patch=True) for path in paths
    }
    _refuse_unnamed_models(root, patches)
    return patches


def _refuse_unnamed_models(root: Path, patches: dict[str, Source]) -> None:
    """A model with the name of its area's would otherwise seem to replace it."""
    for path in sorted(root.rglob("*")):
        parts = path.relative_to(root).parts
        is_aside = any(part.startswith((".", COMMENT_PREFIX)) for part in parts)
        named = (patch.decode().get("model_file") for patch in patches.values())
        is_model = path.suffix.lower() in SUFFIXES and not is_aside
        if is_model and not any(parts == ("areas", name) for name in named):
            reason = "is not used: put it beside its area's patch, and name it there as model_file"
            raise InputError(str(path), "", reason)


def _refuse_strays(root: Path, patches: list[Path]) -> None:
    """A patch in the wrong place, or with the wrong ending, would leave its scenario empty."""
    for stray in sorted({*root.glob("[!.]*.json"), *root.glob("[!.]*/[!.]*.json")} - {*patches}):
        if not stray.relative_to(root).parts[0].startswith(COMMENT_PREFIX):
            raise InputError(str(stray), "", "is neither grid.json nor in the folder areas")
    for stray in sorted({*root.glob("grid"), *root.glob("grid.*"), *root.glob("areas/[!.]*")}):
        # Notes and models may lie beside the patches, and so may an editor's copy of one.
        is_note = stray.suffix.lower() in (".md", *SUFFIXES) or stray.name.startswith(
            COMMENT_PREFIX
        )
        if not is_note and not any(str(stray).startswith(str(patch)) for patch in patches):
            raise InputError(str(stray), "", "is not read, since a patch's name must end in .json")
