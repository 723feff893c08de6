"""What a folder descends from once `tieline files` has written the files in force into it."""

import logging
from collections.abc import Sequence
from pathlib import Path

from tieline.client import Access, BadRequestError
from tieline.operations.cluster import lineage
from tieline.operations.cluster.folder_load import Choices, GroupLoad, Part
from tieline.operations.cluster.study_files import StudyFiles

log = logging.getLogger(__name__)

_FETCHED = Choices(fetched=True)


def note_fetched(access: Access, folder: Path, areas: Sequence[str]) -> None:
    """Otherwise the next load would take what others have changed for the folder's own edits.

    A folder that was never loaded needs no note, and must not push those that were out of a
    group's memory.
    """
    groups: list[str | None] = [*areas] if access.is_one_area() else [None, *areas]
    try:
        public = StudyFiles.read(folder, [])
        groups = [g for g in groups if _load(access, g, public).knows_folder()]
        if groups:
            _note(access, folder, groups)
    except BadRequestError as error:  # A reader may load nothing.
        if (folder / lineage.NAME).exists():
            log.warning("the next load will take these files for your own edits: %s", error)


def _note(access: Access, folder: Path, groups: list[str | None]) -> None:
    study = StudyFiles.read(folder, [area for area in groups if area])
    study.read_scenarios(skip_unusable=True)
    if due := [load for load in (_load(access, g, study) for g in groups) if load.is_due()]:
        note = study.lineage.extend((load.area for load in due), replaces=False)
        for load in due:
            load.identify(note)
            load.load()


def _load(access: Access, area: str | None, study: StudyFiles) -> GroupLoad:
    def is_fetched(part: Part) -> bool:
        """The grid is the dispatcher's word, and says nothing of what an area has accepted."""
        return not area or part.path.endswith(f"areas/{area}.json")

    return GroupLoad(access, area, study, _FETCHED, is_fetched)
