"""Times the main job on a fresh cluster, and checks the answer. See README.md.

It is one file that uses only the command line, so it can time any commit since the baseline. The
other benchmarks borrow its ways to run a cluster and to have results judged.
"""

import argparse
import json
import math
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from datetime import datetime
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any, NamedTuple, cast

import psutil

GENERATE_OPTIONS = (
    *("areas", "generators", "ties", "periods", "period-minutes"),
    *("seed", "fleet", "networks", "buses", "day", "updates", "hydro-areas"),
)
GENERATE_FLAGS = ("storage", "contingencies", "losses", "flow-based")
UP_OPTIONS = ("replicas", "workers", "solver", "improve-for", "bids-only", "twin")
INVALID, BAD_INPUT, REFUSED = 1, 2, 3
LEAST_WAIT_S = 0.25  # a shorter pause between rounds is the service's, whoever is still solving
SETTLING_S = 5  # after the last request, before a cluster counts as idle


class Job(NamedTuple):
    """One solver call, as its worker logged it."""

    run: str
    kind: str
    taken_s: float
    handed_in_s: float
    solving_s: float

    @property
    def solved_s(self) -> float:
        return self.taken_s + self.solving_s


def add_options(parser: argparse.ArgumentParser) -> None:
    add_shared_options(parser)
    parser.add_argument("--deadline", default="900s")
    parser.add_argument(
        "--more-runs", type=int, default=0, metavar="N", help="run again, before memory is read"
    )
    parser.add_argument(
        "--intraday", action="append", default=[], metavar="SCENARIO", help="then time this update"
    )
    parser.add_argument("--from-period", default="12", metavar="K", help="for --intraday")
    parser.add_argument("--idle", type=float, metavar="SECONDS", help="then watch it do nothing")
    parser.add_argument("--commands", action="store_true", help="time the other commands too")
    parser.add_argument(
        "--keep", type=new_folder, help="keep study/, cluster/ and result/ in a new folder"
    )
    parser.add_argument("--json", action="store_true", help="print one JSON object")


def add_shared_options(parser: argparse.ArgumentParser) -> None:
    """Those that choose the study, the cluster and the second checker."""
    parser.add_argument("--study", type=Path, help="use this study instead of generating one")
    add_checker_option(parser)
    for name in GENERATE_OPTIONS:
        parser.add_argument(f"--{name}", help="as for `tieline generate`")
    for name in GENERATE_FLAGS:
        parser.add_argument(f"--{name}", action="store_true", help="as for `tieline generate`")
    for name in UP_OPTIONS:
        parser.add_argument(f"--{name}", help="as for `tieline up`")
    parser.add_argument("--solve-floor", action="append", default=[], metavar="[AREA=]SECONDS")


def new_folder(path: str) -> Path:
    if Path(path).exists():
        raise argparse.ArgumentTypeError(f"{path} exists, and the cluster must be fresh")
    return Path(path)


def study_of(arguments: argparse.Namespace, folder: Path) -> Path:
    """The study that was named, or else one that is generated in the folder."""
    options = given(arguments, GENERATE_OPTIONS + GENERATE_FLAGS)
    if arguments.study and options:
        print("--study cannot be combined with the options for generating one", file=sys.stderr)
        sys.exit(BAD_INPUT)
    if not arguments.study:
        tieline("generate", folder / "study", *options)
    return Path(arguments.study or folder / "study")


def add_checker_option(parser: argparse.ArgumentParser) -> None:
    def program(path: str) -> str:
        if not shutil.which(path):
            raise argparse.ArgumentTypeError(f"{path} cannot be run")
        return path

    use = "a second checker of every result, run as PATH STUDY RESULT [--scenario NAME]"
    parser.add_argument("--checker", type=program, metavar="PATH", help=use)


def objections(checker: str | None, study: Path, result: Path, scenario: str = "") -> list[str]:
    """What the second checker said, if there is one and it did not exit with 0."""
    if not checker:
        return []
    command = [checker, str(study), str(result), *(["--scenario", scenario] if scenario else [])]
    done = subprocess.run(command, capture_output=True, text=True)
    return [f"the second checker: {done.stdout}{done.stderr}"] if done.returncode else []


def up_options(arguments: argparse.Namespace) -> list[str]:
    floors = [f"--solve-floor={floor}" for floor in arguments.solve_floor]
    return [*given(arguments, UP_OPTIONS), *floors]


def given(arguments: argparse.Namespace, names: tuple[str, ...]) -> list[str]:
    values = {name: getattr(arguments, name.replace("-", "_")) for name in names}
    return [
        f"--{name}" if value is True else f"--{name}={value}"
        for name, value in values.items()
        if value
    ]


def tieline(*words: object, may_end_with: int = 0) -> str:
    """Runs the command that is installed beside this interpreter, and returns what it printed."""
    command = [str(word) for word in (Path(sys.executable).with_name("tieline"), *words)]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True)
    if done.returncode not in (0, may_end_with):
        sys.exit(done.returncode)
    return done.stdout


def seconds_of(*words: object) -> float:
    started = time.monotonic()
    tieline(*words)
    return time.monotonic() - started


@contextmanager
def workspace(keep: Path | None = None) -> Iterator[Path]:
    """A folder that is deleted afterwards, unless one is named. SIGTERM now unwinds as Ctrl-C does,
    so that it stops the cluster too."""
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with TemporaryDirectory(prefix="tieline-bench-") as scratch:
        yield keep or Path(scratch)


@contextmanager
def running(study: Path, cluster: Path, *options: str) -> Iterator[None]:
    """A cluster that is stopped afterwards, even if it did not come up."""
    try:
        tieline("up", study, "--dir", cluster, *options)
        yield
    finally:
        if cluster.exists():
            tieline("down", "--dir", cluster)


@dataclass
class Checks:
    """Has results judged by the validator and by any second checker, and keeps their complaints."""

    study: Path
    checker: str | None
    count: int = 0
    faults: list[str] = field(default_factory=list)

    def cost(self, result: Path, scenario: str = "", *past: object) -> float | None:
        """Judges and prices a result. An intraday one needs `tieline check`'s options in `past`."""
        options = "--scenario", scenario, *past, "--json"
        verdict = json.loads(tieline("check", self.study, result, *options, may_end_with=INVALID))
        found = verdict["violations"][:3] + objections(self.checker, self.study, result, scenario)
        self.count += 1
        self.faults += [f"{result}: {fault}" for fault in found]
        return cast(float | None, verdict["cost"])

    def report(self) -> int:
        """Prints what was found, and returns the exit status."""
        print(json.dumps({"checked": self.count, "checker": self.checker, "faults": self.faults}))
        return INVALID if self.faults else 0


def logged_jobs(cluster: Path, nodes: str = "*") -> Iterator[Job]:
    """Those that the workers have handed in."""
    for log in cluster.glob(f"nodes/{nodes}/node.log"):
        for line in log.read_text().split("\n")[:-1]:  # the last may be half written
            if '"fate":"done"' in line:
                job = json.loads(line)
                end_s = datetime.fromisoformat(job["time"]).timestamp()
                yield Job(job["run"], job["kind"], end_s - job["took_s"], end_s, job["solving_s"])


def critical_path_s(jobs: list[Job]) -> tuple[float, float]:
    """Returns the time spent in solves, and in waiting for solves that the run went on without.

    It walks back from the last job, each time to the last that was solved before it was taken.
    """
    solving_s, waiting_s, before_s = 0.0, 0.0, math.inf
    for job in sorted(jobs, key=lambda job: job.handed_in_s, reverse=True):
        if job.solved_s <= before_s:
            pause_s = before_s - job.handed_in_s
            if pause_s > LEAST_WAIT_S and any(
                other.taken_s < job.handed_in_s and other.solved_s > before_s for other in jobs
            ):
                waiting_s += pause_s
            solving_s, before_s = solving_s + job.solving_s, job.taken_s
    return solving_s, waiting_s


def peak_memory_mb(cluster: Path) -> dict[str, float]:
    """The most that any node of each role has had resident, with its children."""

    def peak_mb(process: psutil.Process) -> float:
        status = Path(f"/proc/{process.pid}/status").read_text()
        peak = status.partition("VmHWM:")[2].split()
        return int(peak[0]) * 1024 / 1e6 if peak else 0.0  # A solver that has just been stopped.

    peaks: dict[str, float] = {}
    for node in json.loads((cluster / "cluster.json").read_text())["nodes"]:
        process, name = psutil.Process(node["pid"]), f"{node['role']}_mb"
        peaks[name] = max(peaks.get(name, 0), sum(map(peak_mb, [process, *process.children()])))
    return peaks


def calls_by_kind(jobs: list[Job]) -> dict[str, dict[str, float]]:
    """How many calls of each kind there were, when, and how long they took."""
    kinds: dict[str, list[Job]] = {}
    for job in sorted(jobs, key=lambda job: job.taken_s):
        kinds.setdefault(job.kind, []).append(job)
    start_s = min((job.taken_s for job in jobs), default=0)
    return {
        kind: {
            "calls": len(calls),
            "from_s": calls[0].taken_s - start_s,
            "until_s": max(job.handed_in_s for job in calls) - start_s,
            "total_s": sum(job.solving_s for job in calls),
            "longest_s": max(job.solving_s for job in calls),
        }
        for kind, calls in kinds.items()
    }


def processor_s(cluster: Path) -> dict[str, float]:
    """What the nodes of each role have used so far, and the solvers that the workers started."""
    children: dict[int, list[psutil.Process]] = {}
    for process in psutil.process_iter(["ppid"]):
        children.setdefault(process.info["ppid"], []).append(process)

    def with_descendants_s(process: psutil.Process) -> float:
        try:
            own_s: float = sum(process.cpu_times()[:4])  # includes the children that have ended
        except psutil.NoSuchProcess:
            return 0
        return own_s + sum(map(with_descendants_s, children.get(process.pid, [])))

    used = dict.fromkeys(("solver", "worker", "gateway", "coordinator"), 0.0)
    for node in json.loads((cluster / "cluster.json").read_text())["nodes"]:
        process = psutil.Process(node["pid"])
        own_s = sum(process.cpu_times()[:2])
        used[node["role"]] += own_s
        used["solver"] += with_descendants_s(process) - own_s
    return used


def coordinator_processor_s(cluster: Path) -> float:
    return processor_s(cluster)["coordinator"]


@contextmanager
def metered(cluster: Path) -> Iterator[dict[str, float]]:
    """Afterwards the dictionary has each role's processor time during the block."""
    before, used = processor_s(cluster), dict[str, float]()
    yield used
    used |= {role: now - before[role] for role, now in processor_s(cluster).items()}


def idle_cores(cluster: Path, seconds: float) -> float:
    time.sleep(SETTLING_S)
    with metered(cluster) as used:
        time.sleep(seconds)
    return sum(used.values()) / seconds


def time_commands(study: Path, folder: Path) -> dict[str, float]:
    cluster = "--dir", folder / "cluster"
    return {
        "validate_seconds": seconds_of("validate", study),
        "load_seconds": seconds_of("load", *cluster),
        "check_seconds": seconds_of("check", study, folder / "result"),
        "export_seconds": seconds_of("export", *cluster, "--out", folder / "flows.csv"),
        "status_seconds": seconds_of("status", *cluster),
    }


def run_update(
    arguments: argparse.Namespace, checks: Checks, base: Path, result: Path, scenario: str, now: str
) -> dict[str, Any]:
    """Times and checks an intraday run from this period. `base` has the latest version."""
    cluster, past = result.parents[2] / "cluster", ("--from-period", now)
    options = "--dir", cluster, "--deadline", arguments.deadline, *past, "--json"
    with metered(cluster) as used:
        run = json.loads(tieline("run", *options, "--scenario", scenario, "--out", result))
    return {name: run[name] for name in ("seconds", "rounds", "gap_bound")} | {
        "cost": checks.cost(result, scenario, *past, "--base", base),
        "processor_seconds": sum(used.values()),
        "processor_seconds_by_role": used,
        "calls": calls_by_kind([job for job in logged_jobs(cluster) if job.run == run["run"]]),
    }


def measure_intraday(
    arguments: argparse.Namespace, checks: Checks, folder: Path, scenario: str
) -> dict[str, Any]:
    """Times one update. A run on the study's own data first undoes any update before it."""
    base, result = (folder / "intraday" / scenario / name for name in ("base", "result"))
    if scenario == arguments.intraday[0]:
        base = folder / "result"
    else:
        run_update(arguments, checks, folder / "result", base, "", arguments.from_period)
    return run_update(arguments, checks, base, result, scenario, arguments.from_period)


def measure_chain(arguments: argparse.Namespace, checks: Checks, folder: Path) -> Iterator[Any]:
    """Times the generated chain of updates, each of which is named after its first period."""
    base = folder / "result"
    for scenario in sorted(path.name for path in checks.study.glob("scenarios/update-*-from-*")):
        result = folder / "intraday" / scenario / "result"
        yield run_update(arguments, checks, base, result, scenario, scenario.rpartition("-")[2])
        if base.parent != folder and not arguments.keep:  # a day of large results fills a disk
            shutil.rmtree(base)
        base = result


def measure(arguments: argparse.Namespace, folder: Path, study: Path) -> dict[str, Any]:
    cluster, result = folder / "cluster", folder / "result"
    checks = Checks(study, arguments.checker)
    started = time.monotonic()
    with running(study, cluster, *up_options(arguments)):
        others = {"up_seconds": time.monotonic() - started}
        options = "--dir", cluster, "--deadline", arguments.deadline, "--json"
        with metered(cluster) as used:
            started = time.monotonic()
            run = json.loads(tieline("run", *options, "--out", result, may_end_with=REFUSED))
            command_seconds = time.monotonic() - started
        committed = run["outcome"] == "committed"
        intraday = {
            scenario: measure_intraday(arguments, checks, folder, scenario)
            for scenario in arguments.intraday
            if committed
        }
        chain = (
            list(measure_chain(arguments, checks, folder))
            if committed and arguments.updates
            else []
        )
        more = [json.loads(tieline("run", *options))["version"] for _ in range(arguments.more_runs)]
        others |= peak_memory_mb(cluster)
        if arguments.commands and committed:
            others |= time_commands(study, folder)
        if arguments.idle:
            others["idle_cores"] = idle_cores(cluster, arguments.idle)
        for version in more:
            tieline("schedule", "--dir", cluster, "--version", version, "--out", folder / "later")
            checks.cost(folder / "later")
    cost = checks.cost(result) if committed else None
    jobs = [job for job in logged_jobs(cluster) if job.run == run["run"]]
    solving_s, waiting_s = critical_path_s(jobs)
    service_percent = 100 * (1 - (solving_s + waiting_s) / run["seconds"])
    return {
        "outcome": run["outcome"],
        "reason": run["reason"],
        "valid": not checks.faults if checks.count else None,
        "checked": checks.count,
        "checker": checks.checker,
        "faults": checks.faults,
        "seconds": run["seconds"],
        "rounds": run["rounds"],
        "solves": sum(run["solves"].values()),
        "cost": cost,
        "gap_bound": run["gap_bound"],
        "solving_seconds": solving_s or None,  # older logs lack it
        "waiting_seconds": waiting_s,
        "service_percent": service_percent if solving_s else None,
        "command_seconds": command_seconds,
        "processor_seconds": sum(used.values()),
        "coordinator_ms_a_round": 1000 * used["coordinator"] / max(run["rounds"], 1),
        **others,
        **{f"{scenario}_seconds": update["seconds"] for scenario, update in intraday.items()},
        "solves_by_area": run["solves"],
        "processor_seconds_by_role": used,
        "calls": calls_by_kind(jobs),
        "intraday": intraday,
        "slowest_update_seconds": max((update["seconds"] for update in chain), default=None),
        "updates": dict(enumerate(chain, 1)),
    }


def main(arguments: argparse.Namespace) -> int:
    with workspace(arguments.keep) as folder:
        figures = measure(arguments, folder, study_of(arguments, folder))
    if arguments.json:
        print(json.dumps(figures))
    else:
        for name, value in figures.items():
            if value not in (None, []) and not isinstance(value, dict):
                print(f"{name:<16}", f"{value:.2f}" if isinstance(value, float) else value)
    return exit_status(figures)


def exit_status(figures: dict[str, Any]) -> int:
    if figures["outcome"] != "committed":
        return REFUSED
    return 0 if figures["valid"] else INVALID


if __name__ == "__main__":
    add_options(own_parser := argparse.ArgumentParser(description=__doc__))
    sys.exit(main(own_parser.parse_args()))
