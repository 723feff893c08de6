"""Files as Windows programs save them give the same study, or a message that names the cause."""

import json

import pytest
from tieline.study import InputError, load_study
from tieline.study.model_file import read_area_source

GRID = {"periods": 1, "areas": ["a", "ø"], "ties": {"t": {"from": "a", "to": "ø", "limit_mw": 1}}}
MODEL = {"solver": "model-file", "model_file": "a.lp", "typical_price": 20}
FILES = {
    "grid.json": json.dumps(GRID, ensure_ascii=False),
    "areas/a.json": json.dumps(MODEL | {"exports": {"t": "x_{t}"}}),
    "areas/a.lp": "Minimize\nc: 20 g_0\nSubject To\n b_0: g_0 - x_0 = 30\nBounds\n x_0 free\nEnd\n",
    "areas/ø.json": '{"time_periods": 1, "demand": 0, "reserves": 0, "thermal_generators": {}}',
}


def write(folder, encodings):
    (folder / "areas").mkdir(parents=True)
    for file, text in FILES.items():
        (folder / file).write_text(text, encodings.get(file, "utf-8"))
    return folder


def test_a_utf8_mark_changes_nothing_that_is_stored(tmp_path):
    marked = write(tmp_path / "marked", dict.fromkeys(FILES, "utf-8-sig"))
    clean = write(tmp_path / "clean", {})
    assert load_study(marked).grid.message() == load_study(clean).grid.message()
    for file in ("areas/a.json", "areas/ø.json"):
        assert read_area_source(marked / file).content == read_area_source(clean / file).content


@pytest.mark.parametrize(
    ("file", "encoding"), [*((file, "utf-16") for file in FILES), ("grid.json", "cp1252")]
)
def test_another_encoding_is_named_as_the_cause(tmp_path, file, encoding):
    with pytest.raises(InputError, match=f"{file.rpartition('/')[2]}:? is not UTF-8"):
        load_study(write(tmp_path, {file: encoding}))
