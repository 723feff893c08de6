"""The studies of public grids that have targets, each over the twelve days of pglib-uc."""

from pathlib import Path

from bench.main_job import tieline

_WEATHER = "--regional-loads --wind 0.2"
PUBLIC_GRIDS = {
    "europe": "case13659_pegase --areas 16",
    "europe-n1": "case13659_pegase --areas 16 --contingencies",
    "many-ties": f"case20758_epigrids --areas 24 {_WEATHER}",
    "many-ties-n1": f"case20758_epigrids --areas 24 {_WEATHER} --contingencies",
    "congested-793": "case793_goc --areas 3",
    "congested-2312": "case2312_goc --areas 3",
    "congested-3022": "case3022_goc --areas 3",
}


def date_of(seed: int) -> str:
    """The benchmarks' first seed is a multiple of twelve, and has July's peak."""
    month = (seed + 6) % 12 + 1
    return f"2015-{month:02}-{2 if month == 11 else 1:02}"


def import_grid(name: str, seed: int, study: Path) -> Path:
    case, *options = PUBLIC_GRIDS[name].split()
    day = "--date", date_of(seed), "--seed", seed
    tieline("import-matpower", case, study, *options, *day, "--reactances", "--share-equivalent")
    return study
