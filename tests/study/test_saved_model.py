import json

import pytest
from tieline.study import InputError
from tieline.study.model_file import read_area_source, unpack


def test_a_saved_revision_brings_its_own_model(tmp_path):
    file, model = tmp_path / "a.json", tmp_path / "a.lp"
    file.write_text(json.dumps({"solver": "model-file", "model_file": "a.lp"}))
    model.write_text("derated")
    file.write_bytes(read_area_source(file).content)
    model.write_text("as new")
    with pytest.raises(InputError, match=r"packed_model: differs from .*a\.lp"):
        read_area_source(file)
    model.unlink()
    assert unpack(read_area_source(file).decode()["packed_model"]) == b"derated"
