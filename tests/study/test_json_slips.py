"""What people get wrong when they type JSON."""

import pytest
from tieline.study import InputError
from tieline.study.documents import Source, parse
from tieline.study.grid_file import GridFile


@pytest.mark.parametrize(
    ("text", "words"),
    [
        (" \n", "the file is empty"),
        ('{"periods": 4,\n}', "line 2.*Remove the comma"),
        ('{"areas": ["a", ]}', "line 1.*Remove the comma"),
        ('{\n// a day\n"periods": 4}', "line 2.*no comments.*x-"),
        ('{"periods": "4", "areas": ["a"], "ties": {}}', "periods.*without quotation marks"),
    ],
)
def test_the_message_names_the_slip(text, words):
    with pytest.raises(InputError, match=words):
        parse(GridFile.model_validate, Source("grid.json", text.encode()))
