"""Seeded synthetic studies, each built around a schedule that proves it feasible."""

from pathlib import Path

from tieline.generate.days import draft_day
from tieline.generate.files import GeneratedStudy, finish
from tieline.generate.settings import Day, Fleet, Networks, Settings

__all__ = ["Day", "Fleet", "GeneratedStudy", "Networks", "Settings", "generate"]


def generate(out: Path | str, settings: Settings) -> GeneratedStudy:
    """Write a study to `out`. The same settings always give the same files."""
    study = finish(draft_day(settings))
    study.write(Path(out))
    return study
