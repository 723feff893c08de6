"""A model's file is read in its one meaning, or rejected with its line."""

import base64
import zlib
from math import inf
from pathlib import Path

import highspy
import numpy as np
import pytest
from tieline.adapter.model_file.reading import NamedMatrix, read_model
from tieline.study.errors import FieldError

LP = """Minimize
 cost: 2 x + 3 y
Subject To
 balance: x + y = 90
Bounds
 x <= 200
End
"""
MPS = """NAME model
ROWS
 N cost
 E balance
COLUMNS
 x cost 2 balance 1
 y cost 3 balance 1
RHS
 RHS balance 90
BOUNDS
 UP B x 200
ENDATA
"""
PLAIN = {"x": (2, 0, 200), "y": (3, 0, inf), "row": ([1, 1], 90, 90), "integers": []}
MAXIMISED = {"x": (-2, 0, 200), "y": (-3, 0, inf)}


def read(text: str, suffix: str = "", encoding: str = "utf-8") -> NamedMatrix:
    name = "own" + (suffix or (".mps" if "COLUMNS" in text else ".lp"))
    packed = base64.b64encode(zlib.compress(text.encode(encoding))).decode()
    return read_model(name, packed, r"_(\d+)$")


def renamed(name: str) -> dict[str, object]:
    return {"y": None, name: PLAIN["y"]}


@pytest.mark.parametrize(
    ("text", "differences"),
    [
        (LP.replace("y = 90", "y - 90 = 0"), {}),
        (LP.replace("x + y = 90", "10 + x + y - 30 = 70"), {}),
        (LP.replace("x + y = 90", "90 = x + y"), {}),
        (LP.replace("x + y = 90", "80 <= x + y + 5 <= 95"), {"row": ([1, 1], 75, 90)}),
        (LP.replace("x + y = 90", "3 x + y - 2 x = 90"), {}),
        (LP.replace("2 x + 3 y", "x + 3 y + 7 + x"), {}),
        (LP.replace("2 x", "- -2x").replace("\n", "\r\n"), {}),
        (LP.replace("Minimize", "\ufeffMaximise"), MAXIMISED),
        (LP.replace(" y", " inflow"), {"y": None, "inflow": (3, 0, inf)}),
        (LP.replace("x <= 200", "x free\n 200 >= x"), {"x": (2, -inf, 200)}),
        (LP.replace("x <= 200", "x free\nBinary x"), {"x": (2, 0, 1), "integers": [0]}),
        (LP.replace("x <= 200", "x = 1\nBinary\n x"), {"x": (2, 1, 1), "integers": [0]}),
        (LP.replace("x <= 200", "Binary\n x\nGeneral\n x"), {"x": (2, 0, 1), "integers": [0]}),
        ("*SENSE:Maximize\n" + MPS, MAXIMISED),
        ("OBJSENSE\n MAX\n" + MPS, MAXIMISED),
        (MPS.replace("ROWS", "OBJSENSE MAXIMIZE\nROWS"), MAXIMISED),
        (MPS.replace("ROWS", "OBJNAME cost\nROWS\n N other"), {}),
        (MPS.replace("RHS balance", "balance").replace(" B ", " "), {}),
        (MPS.replace("BOUNDS", "RANGES\n R balance -5\nBOUNDS"), {"row": ([1, 1], 85, 90)}),
        (MPS.replace("UP B x 200", "BV B x\n FX B x 1"), {"x": (2, 1, 1), "integers": [0]}),
        (MPS.replace("UP B x 200", "UP B x 0\n BV B x"), {"x": (2, 0, 0), "integers": [0]}),
        (MPS.replace("UP B x 200", "UP B x 200\n FX B x 50"), {"x": (2, 50, 50)}),
        (MPS.replace("UP B x 200", "FR B x\n UP B x 200"), {"x": (2, -inf, 200)}),
        (LP.replace(" y", " y(a/b;c)").replace("balance", "n/s"), renamed("y(a/b;c)")),
        (LP.replace("Subject To", "Subject To\nLazy Constraints 2"), {}),
        (LP.replace("Subject To", "Subject To\nUser Cuts"), {}),
        (LP.replace("End", "Int\n y\nEnd"), {"integers": [1]}),
        (MPS.replace(" E balance", "LAZYCONS 2\n E balance"), {}),
        (MPS.replace(" E balance", "USERCUTS\n E balance"), {}),
        (MPS.replace("cost 3 balance 1", "cost 3 $ a remark\n y balance 1"), {}),
        (MPS.replace("ENDATA", "SOS\nENDATA"), {}),
        ("* Sense: see the manual\n" + MPS, {}),
    ],
    ids=range(32),
)
def test_a_file_is_read_as_it_was_meant(text: str, differences: dict[str, object]) -> None:
    model = read(text)
    matrix = model.matrix
    columns = zip(matrix.costs, matrix.lower, matrix.upper, strict=True)
    row = matrix.rows.toarray()[0].tolist(), *matrix.row_lower, *matrix.row_upper
    found = dict(zip(model.variables, columns, strict=True))
    wanted = {name: value for name, value in (PLAIN | differences).items() if value is not None}
    assert found | {"row": row, "integers": matrix.integers.tolist()} == wanted


@pytest.mark.parametrize(
    ("text", "message"),
    [
        (LP.replace("x + y = 90", "x = 90 - y"), "line 4: expected the end of the constraint"),
        (LP.replace("x + y", "x y"), "line 4: expected a sign"),
        (LP.replace("x + y", "x + 2 * y"), "line 4: expected a sign"),
        (LP.replace("x + y", "\u2212x + y"), "line 4: .* character"),
        (LP.replace("x + y", "x + y[a-b]"), "line 4: .* not a whole name"),
        (LP.replace("3 y", "1,000 y"), "line 2: expected a variable"),
        (LP.replace("x <= 200", "x <= 200\n x <= 300"), "line 7: x already has a narrower bound"),
        (LP.replace("x <= 200", "x <= -5"), "line 6: x must be at least 0 and at most -5"),
        (LP.replace("End", "Binary\n x\nEnd"), "line 6: x is binary, but"),
        (LP.replace("End", "Maximize\n x\nEnd"), "line 7: there is a second objective"),
        (LP.replace("End", "SOS\n s: S1:: x:1 y:2\nEnd"), "line 7: .* not supported"),
        (LP.replace("End", ""), "line 6: .* the end of the file"),
        (LP + "y <= 5", "line 8: expected nothing after End"),
        (MPS.replace("RHS\n", " y balance 2\nRHS\n"), "line 8: y already has a coefficient"),
        (MPS.replace("3 balance", "3 balanse"), "line 7: balanse is not among the ROWS"),
        (MPS.replace("cost 3", "cost 3,5"), "line 7: expected a number"),
        (MPS.replace("90", "90 balance 80"), "line 9: row balance already has a value"),
        (MPS.replace("90", "90\n OTHER cost 1"), "line 10: OTHER is a second set"),
        (MPS.replace("B x", "B z"), "line 11: z is not among the COLUMNS"),
        (MPS.replace(" y cost", " M 'MARKER' 'INTORG'\n y cost"), "line 8: the integer y needs"),
        (MPS.replace("ROWS", "OBJSENSE\n GREATEST\nROWS"), "line 3: expected MAX or MIN"),
        ("*SENSE:Minimize\nOBJSENSE MAX\n" + MPS, "line 2: the file says both"),
        (MPS.replace("ENDATA", "QUADOBJ\n x x 1\nENDATA"), "line 12: quadratic"),
        (MPS.replace("ENDATA", ""), "line 11: expected ENDATA"),
        (LP.replace("x + y", "x + y/0.9"), "line 4: .* divides"),
        (LP.replace("3 y", "3 y;"), "line 2: expected a sign"),
        (LP.replace("x + y = 90", "0 >= -5\n - x + y >= 3"), "line 5: .* needs a name"),
        (LP.replace("End", "General\n x\nBinarys\n y\nEnd"), "line 9: 'Binarys' is no section"),
        (LP.replace("End", "General\n x\nSemicontinuous\n y\nEnd"), "line 9: 'Semi.* no section"),
        (LP.replace("x + y", "x \\* and *\\ + y\n"), "line 4: a comment"),
    ],
    ids=range(30),
)
def test_a_file_that_is_open_to_doubt_is_rejected(text: str, message: str) -> None:
    with pytest.raises(FieldError, match=rf"own\.(lp|mps), {message}"):
        read(text)


@pytest.mark.parametrize("text", [LP, MPS], ids=["lp", "mps"])
def test_names_in_the_encoding_of_cplex_stay_apart(text: str) -> None:
    text = text.replace(" x", " h\xe4me").replace(" y", " h\xf6me")
    assert read(text, encoding="latin-1").variables == ["h\xe4me", "h\xf6me"]


@pytest.mark.parametrize("suffix", [".lp", ".mps"])
@pytest.mark.parametrize("seed", range(5))
def test_what_highs_writes_is_read_back(suffix: str, seed: int, tmp_path: Path) -> None:
    random, highs = np.random.default_rng(seed), highspy.Highs()
    highs.silent()
    ranges = [(0, inf), (-inf, inf), (-inf, 3), (-2, 7), (0, 1), (4, 4), (-5, -1), (2, inf)]
    lower, upper = random.choice(ranges, 12).T
    costs, rows = random.integers(1, 9, 12) / 4, random.integers(-3, 4, (6, 12)) / 2
    is_integer = random.random(12) < 0.4
    kinds = [highspy.HighsVarType(int(flag)) for flag in is_integer]
    variables = [
        highs.addVariable(*column, name=f"x_{k}")
        for k, column in enumerate(zip(lower, upper, costs, kinds, strict=True))
    ]
    for k, row in enumerate(rows):
        total = highs.qsum(a * x for a, x in zip(row.tolist(), variables, strict=True))
        highs.addConstr([total <= k, total >= k, total == k][k % 3], name=f"r{k}")
    highs.writeModel(str(path := tmp_path / f"own{suffix}"))
    matrix = read(path.read_text(), suffix).matrix
    np.testing.assert_equal([matrix.costs, matrix.lower, matrix.upper], [costs, lower, upper])
    np.testing.assert_equal(matrix.rows.toarray(), rows)
    assert matrix.integers.tolist() == np.flatnonzero(is_integer).tolist()
    assert matrix.row_lower.tolist() == [-inf, 1, 2, -inf, 4, 5]
    assert matrix.row_upper.tolist() == [0, inf, 2, 3, inf, 5]
