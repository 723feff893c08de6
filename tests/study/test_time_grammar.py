import json
from datetime import datetime
from pathlib import Path

import pytest
from tieline.study.errors import FieldError
from tieline.study.times import read_time

FORMS = Path(__file__).parents[2] / "internal/protocol/gateway/areafiles/testdata/times.json"


def test_times_are_read_as_the_gateway_reads_them():
    forms = json.loads(FORMS.read_bytes())
    for text in forms.pop("no time"):
        with pytest.raises(FieldError):
            read_time(text)
    for meaning, texts in forms.items():
        assert {*map(read_time, texts)} == {datetime.fromisoformat(meaning)}
