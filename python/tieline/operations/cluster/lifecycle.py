"""`up` and `down`."""

import logging
import time
from collections import Counter
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import asdict
from pathlib import Path

from tieline.client import BadRequestError, UnavailableError
from tieline.common import files
from tieline.common.named_code import allow_solver
from tieline.operations.cluster import loading, processes
from tieline.operations.cluster.layout import Cluster, Settings
from tieline.operations.cluster.study_files import StudyFiles
from tieline.operations.cluster.survey import Obstacle, Survey, survey
from tieline.study import OwnFile

log = logging.getLogger(__name__)

# `up` fails once the cluster has come no nearer to taking a run for this long.
STALLED_S = 60.0
# How long it waits for a node that a run can do without, such as a replica that is catching up.
LINGER_S = 20.0
# The same, where a paused node may be what is awaited.
LINGER_PAUSED_S = 5.0
# A worker whose solver keeps the processor busy while it loads is compiling, which counts as coming
# nearer for at most this long.
COMPILING_S = 900.0
STARTS = 3


def up(folder: Path, settings: Settings) -> Cluster:
    """Founds the cluster or starts its nodes that are down, and returns when it can take a run."""
    is_new = not Cluster.is_in(folder)
    # Bad input must be found before anything is made.
    checked = _checked_study(settings) if is_new else None
    folder.mkdir(parents=True, exist_ok=True)
    with files.locked(folder / ".nodes.lock"):
        if checked and not Cluster.is_in(folder):
            from tieline.operations.cluster.founding import found  # slow to import

            cluster = found(folder, settings, checked.study.grid.areas, checked.study.own_solvers)
            _compile_solver(settings.solver)
        else:
            cluster = _reopen(folder, settings)
            checked = loading.changed_study(cluster)
            coordinators = cluster.replicas(None)
            if checked and survey(cluster, processes.find(coordinators)).group(None):
                loading.check_grid(cluster, checked)
            if checked and (added := loading.new_areas(cluster, checked)):
                from tieline.operations.cluster.founding import extend

                _check_programs(checked, settings)
                cluster = extend(cluster, added, checked.study.own_solvers)
        launch = _Launch(cluster)
        if checked:
            launch.wait_out(Survey.leaderless)
            loading.load_unattended(cluster, checked)
        if launch.wait_out(Survey.obstacles) and not checked and loading.is_due(cluster):
            _load_the_rest(cluster)
    return cluster


def _load_the_rest(cluster: Cluster) -> None:
    """The study's own files are in force, so nothing that stops this load need fail `up`."""

    try:
        loading.load_unattended(cluster, StudyFiles.read(Path(cluster.settings.study)))
    except BadRequestError as error:
        log.warning("the scenarios are skipped: %s", error)


def restart(cluster: Cluster) -> None:
    """Starts the nodes that are down, and returns when every group has a leader."""
    with files.locked(cluster.folder / ".nodes.lock"):
        _Launch(cluster).wait_out(Survey.leaderless)


def down(cluster: Cluster) -> None:
    """Stops every node. Their folders stay, so a later `up` brings back every version."""
    with files.locked(cluster.folder / ".nodes.lock"):
        processes.stop(processes.find(cluster.nodes).values())


@contextmanager
def running(folder: Path, settings: Settings) -> Iterator[Cluster]:
    """A cluster that is stopped afterwards, even if it did not come up."""
    try:
        yield up(folder, settings)
    finally:
        if Cluster.is_in(folder):
            down(Cluster.open(folder))


def _checked_study(settings: Settings) -> StudyFiles:
    _check_solver(settings.solver)
    allow_solver(settings.solver)
    checked = StudyFiles.read(Path(settings.study))
    for area in settings.solve_floor_s.keys() - {"", *checked.study.grid.areas}:
        raise BadRequestError(f"--solve-floor: {area!r} is not among the areas of grid.json")
    for area in set(settings.bids_only) - {"all"}:
        if area not in checked.study.grid.areas:
            raise BadRequestError(f"--bids-only: {area!r} is not among the areas of grid.json")
        if area in checked.study.own_solvers:
            raise BadRequestError(f"--bids-only: areas/{area}.json names a solver of its own")
        if area in settings.programs:
            raise BadRequestError(f"--bids-only: {area!r} also has an --engine")
    for area in checked.study.areas:
        if {area, "all"} & set(settings.bids_only) or area in settings.programs:
            _check_bids_suffice(checked, area)
    _check_programs(checked, settings)
    _check_twins(checked, settings)
    return checked


def _check_twins(checked: StudyFiles, settings: Settings) -> None:
    study = checked.study
    for area in sorted(set(settings.twin) - {"all", *study.grid.areas}):
        raise BadRequestError(f"--twin: {area!r} is not among the areas of grid.json")
    for area, file in study.areas.items():
        if not (isinstance(file, OwnFile) and {area, "all"} & set(settings.twin)):
            continue
        if not (file.twin or file.has_relaxation(file.check(study.brief(area)))):
            reason = "cannot be relaxed, so its file must name a twin"
            raise BadRequestError(f"--twin: the solver of areas/{area}.json {reason}")


def _check_bids_suffice(checked: StudyFiles, area: str) -> None:
    from tieline.area.model.inputs import AreaInputs  # slow to import
    from tieline.area.tasks.meshed import check_bids_suffice

    if any(tie.reactance for tie in checked.study.grid.ties.values()):
        check_bids_suffice(AreaInputs.from_study(checked.study, area))


def _check_programs(checked: StudyFiles, settings: Settings) -> None:
    from tieline.external.program import ExternalProgram  # slow to import

    programs = {area: ExternalProgram(**fields) for area, fields in settings.programs.items()}
    checked.study.with_programs(programs)


def _check_solver(name: str) -> None:
    from tieline.area.engines.solver_choice import BUILT_IN, choose_solver  # slow to import

    try:
        if name not in BUILT_IN:
            choose_solver(name)
    except (ImportError, AttributeError, ValueError) as error:
        raise BadRequestError(f"--solver: {name!r} cannot be loaded: {error}") from None


def _compile_solver(name: str) -> None:
    """On few cores, a worker that compiles beside dozens of running nodes would take very long."""
    from tieline.area.engines.solver_choice import BUILT_IN, load_solver  # slow to import

    if name in BUILT_IN:
        load_solver(name)


def _reopen(folder: Path, settings: Settings) -> Cluster:
    cluster = Cluster.open(folder)
    for name, value in asdict(cluster.settings).items():
        if (asked := getattr(settings, name)) != value:
            raise BadRequestError(
                f"{folder / 'settings.json'}: {name}: this cluster has {value}, not {asked}. "
                "Give the same arguments, or another --dir"
            )
    return cluster


class _Launch:
    """Keeps a cluster's nodes running while `up` waits for them."""

    def __init__(self, cluster: Cluster) -> None:
        self._cluster = cluster
        self._running = processes.find(cluster.nodes)
        self._starts: Counter[str] = Counter()
        self._warned: set[Obstacle] = set()
        self._began, self._compiled_s = time.monotonic(), 0.0
        self._start_those_down()
        self._record()

    def wait_out(self, obstacles: Callable[[Survey], Iterable[Obstacle]]) -> bool:
        """Waits until there are no obstacles. False if some remain, which a pause explains."""
        fewest, since = None, time.monotonic()
        while True:
            seen = survey(self._cluster, self._running)
            if self._start_those_down():
                self._record()
                continue
            blocking, late = list(obstacles(seen)), self._late(seen)
            if not blocking and not late:
                for waiting in set(seen.unconfirmed()) - self._warned:
                    log.warning("%s", waiting.text)
                    self._warned.add(waiting)
                return True
            if fewest is None or len(blocking) + len(late) < fewest:
                fewest, since = len(blocking) + len(late), time.monotonic()
            if self._is_compiling(seen):
                since = time.monotonic()
            if self._waited_enough(seen, blocking, late, time.monotonic() - since):
                for obstacle in blocking + late:
                    log.warning("%s", obstacle.text)
                return not blocking
            time.sleep(0.1)

    def _late(self, seen: Survey) -> list[Obstacle]:
        """The nodes that we started and that are not ready."""
        started = (node for node in self._cluster.nodes if self._starts[node.name])
        return [Obstacle(n.area, f"{n.name}: {why}") for n in started if (why := seen.trouble(n))]

    def _is_compiling(self, seen: Survey) -> bool:
        """Whether the solvers of the workers that we wait for have worked since the last look."""
        workers = (n for n in self._cluster.nodes if n.role == "worker" and self._starts[n.name])
        awaited = (self._running[node.name] for node in workers if seen.trouble(node))
        # The most that any has used, to which a solver that keeps crashing adds nothing.
        used_s = max(map(processes.busiest_child_s, awaited), default=0.0)
        before, self._compiled_s = self._compiled_s, max(used_s, self._compiled_s)
        return used_s > before and time.monotonic() - self._began < COMPILING_S

    def _waited_enough(
        self, seen: Survey, blocking: list[Obstacle], late: list[Obstacle], waited_s: float
    ) -> bool:
        paused = {node.area for node in self._cluster.nodes if node.name in seen.paused}
        if any(obstacle.area not in paused for obstacle in blocking):
            if waited_s < STALLED_S:
                return False
            reasons = "; ".join(obstacle.text for obstacle in blocking + late)
            raise UnavailableError(f"the nodes are running, but cannot take a run: {reasons}")
        only_paused = all(obstacle.area in paused for obstacle in late)
        return waited_s >= (LINGER_PAUSED_S if only_paused else LINGER_S)

    def _start_those_down(self) -> bool:
        """A node may die at once if its last process, just killed, still held its ports."""
        self._running = {n: p for n, p in self._running.items() if processes.is_alive(p)}
        down = [node for node in self._cluster.nodes if node.name not in self._running]
        for node in down:
            if self._starts[node.name] == STARTS:
                last_output = node.log.read_text(errors="replace").strip().rpartition("\n")[2]
                raise UnavailableError(f"{node.name} keeps exiting. {node.log}: {last_output}")
            self._starts[node.name] += 1
            self._running[node.name] = processes.start(node)
        return bool(down)

    def _record(self) -> None:
        nodes = [
            {
                "name": node.name,
                "role": node.role,
                "area": node.area,
                "pid": self._running[node.name].pid,
                "data_dir": str(node.data_dir),
                "address": node.api,
                "monitor": node.monitor,
                "config": str(node.config),
                "log": str(node.log),
            }
            for node in self._cluster.nodes
        ]
        files.write_json(self._cluster.folder / "cluster.json", {"nodes": nodes})
