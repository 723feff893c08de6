"""What an independent test of `import-network` found."""

from datetime import UTC, datetime

import pytest
from tieline.study import InputError
from tieline.study.usual_values import NOTE, notes_on

from tests.generate import cgmes_models as cgmes
from tests.generate.imports import RAW, changed, edit, imported, read
from tests.known_issues import expect, known_issue

pytest.importorskip("pypowsybl")
pytestmark = pytest.mark.filterwarnings("ignore:Column .* is deprecated")

BOUNDARY = cgmes.boundary_set("XBF")


@pytest.fixture
def study(tmp_path):
    return tmp_path / "study"


def belgium_without_its_tie():
    model, state = cgmes.belgium(nodes=True), "<cim:Equipment.inService>false"
    out = f'<cim:Equipment rdf:about="#_BE-1X">{state}</cim:Equipment.inService></cim:Equipment>'
    return model | {"SSH": model["SSH"].replace("</rdf:RDF>", f"{out}</rdf:RDF>")}


@pytest.mark.long
@known_issue(
    "known issue W2950: Where a table's number equals the grid model's, `import-network` replaces"
    " it with the model's new one, and says that it was kept. So a day's limit can rise with a"
    " tie's rating, and a forecast's zeros with a row of `--units` that was 0."
    " Load the table again after a refresh."
)
def test_a_tables_limit_stays_when_the_rating_rises(study):
    def load_table(grid):
        grid["ties"]["L-1-3-1"]["limit_mw"] = [150, 100]
        grid[NOTE] = notes_on(grid, {("ties", "L-1-3-1", "limit_mw"): 150})

    def limits_at(rating_mw):
        imported(changed(RAW, study, ("0.0,150.0", f"0.0,{rating_mw}")), study)
        return read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"]

    imported(RAW, study, periods=2, start=datetime(2030, 1, 31, tzinfo=UTC))
    edit(study, "grid", load_table)
    assert limits_at(100) == [100, 100]
    expect((limits_mw := limits_at(150))[1] == 100, limits_mw)


@pytest.mark.long
@known_issue(
    "known issue W2951: If a node-breaker CGMES model has a tie that is not `inService`, and that"
    " no breaker disconnects, the neighbour's half becomes a fixed flow to `outside`. Mark the"
    " line's terminals as not connected too."
)
def test_a_tie_that_is_not_in_service_is_out_for_the_neighbour(study, tmp_path):
    imported(cgmes.write(tmp_path / "fr", FR=cgmes.france(nodes=True), BD=BOUNDARY), study)
    imported(cgmes.write(tmp_path / "be", BE=belgium_without_its_tie(), BD=BOUNDARY), study)
    tie = read(study, "grid")["ties"]["XBF"]
    expect(tie["limit_mw"] == 0, tie)


@pytest.mark.long
@known_issue(
    "known issue H2954: A node-breaker CGMES model of two operators cannot be imported if their"
    " tie is not `inService`, and no breaker disconnects it. Mark the line's terminals as not"
    " connected too."
)
def test_a_merged_model_may_have_a_tie_that_is_not_in_service(study, tmp_path):
    parts = {"BE": belgium_without_its_tie(), "FR": cgmes.france(nodes=True), "BD": BOUNDARY}
    try:
        imported(cgmes.write(tmp_path / "both", **parts), study)
    except InputError as error:
        expect("Parent tie line" not in str(error), error)
        raise
    assert read(study, "grid")["ties"]["XBF"]["limit_mw"] == 0


@pytest.mark.long
@known_issue(
    "known issue W2953: If an outage in a grid model leaves one end of a line or tie dead,"
    " `import-network` drops your edits of that branch without a word, and it returns with the"
    " model's rating. Edit it again after the outage."
)
def test_an_edit_returns_after_an_outage_with_a_dead_end(study):
    def spur(status):
        bus = "5,'S3',400.0,1,2,1,1,1.0,0.0,1.1,0.9,1.1,0.9"
        line = f"4,5,'1',0.0,0.02,0.0,600.0,0.0,0.0,0.0,0.0,0.0,0.0,{status},1,0.0,1,1.0"
        records = {"BUS": bus, "BRANCH": line}.items()
        return changed(RAW, study, *((f"^0 / END OF {s}", rf"{r}\n\g<0>") for s, r in records))

    imported(spur(1), study)
    edit(study, "areas/SOUTH", lambda area: area["network"]["lines"]["L-4-5-1"].update(limit_mw=90))
    imported(spur(0), study)
    imported(spur(1), study)
    line = read(study, "areas/SOUTH")["network"]["lines"]["L-4-5-1"]
    expect(line["limit_mw"] == 90, line)


def test_one_hour_may_be_written_in_two_zones(study, tmp_path):
    def both(time):
        return cgmes.write(
            tmp_path / "m", BE=cgmes.belgium(), FR=cgmes.france(time=time), BD=BOUNDARY
        )

    imported(both("2030-01-31T01:30:00+01:00"), study)
    assert read(study, "grid")["ties"]["XBF"]["to"] == "FR"
    with pytest.raises(InputError, match="another hour"):
        imported(both("2030-01-31T00:30:00+01:00"), study)


def test_an_edit_returns_although_the_outages_files_were_put_back(study):
    imported(RAW, study)
    edit(study, "grid", lambda grid: grid["ties"]["L-1-3-1"].update(limit_mw=90))
    imported(changed(RAW, study, ("(180.0,200.0,0.0,0.0,0.0,0.0),1", r"\1,0")), study)
    in_force = {path: path.read_bytes() for path in (study / "grid.json", *study.glob("areas/*"))}
    imported(RAW, study)
    for path, content in in_force.items():
        path.write_bytes(content)
    imported(RAW, study)
    assert read(study, "grid")["ties"]["L-1-3-1"]["limit_mw"] == 90
