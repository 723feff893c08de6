"""How many periods a model file has, without building its model."""

from typing import Any

from tieline.adapter.model_file.file import ModelFile
from tieline.adapter.model_file.reading import read_model


def count_periods(document: dict[str, Any]) -> int:
    model = ModelFile.from_document(document)
    numbered = read_model(model.model_file, model.packed_model, model.period_pattern).numbered
    return min((len(numbered.get(series, ())) for series in model.exports.values()), default=0)
