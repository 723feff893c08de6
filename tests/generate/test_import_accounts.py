"""An import accounts for all of its source. The expected values are worked out from the files."""

import gzip
import math
import re
import zipfile

import pytest
from tieline.generate.grid_model import accounts, areas
from tieline.study import InputError

from tests.generate import cgmes_models as cgmes
from tests.generate.imports import BE, RAW, changed, imported, named, read

powsybl = pytest.importorskip("pypowsybl")
pytestmark = pytest.mark.filterwarnings("ignore:Column .* is deprecated")


@pytest.fixture
def study(tmp_path):
    return tmp_path / "study"


def adding(section, *records):
    return f"^0 / END OF {section} DATA", "\n".join([*records, r"\g<0>"])


def branch(start, end, circuit=1):
    return f"{start},{end},'{circuit}',0.0,0.04,0.0,250.0,0.0,0.0,0.0,0.0,0.0,0.0,1,1,0.0,1,1.0"


def bus(number, area, kind=1):
    return f"{number},'B',400.0,{kind},{area},1,1,1.0,0.0,1.1,0.9,1.1,0.9"


def ties(study):
    return read(study, "grid")["ties"]


def demands_mw(study):
    names = [name for name in read(study, "grid")["areas"] if name != "outside"]
    return {name: read(study, f"areas/{name}")["demand"] for name in names}


def assert_refused(file, study, message, **choices):
    with pytest.raises(InputError, match=message):
        imported(file, study, **choices)
    assert not study.exists()


@pytest.mark.parametrize(
    ("fault", "message"),
    [
        (lambda area: area.loads.clear(), "B2-L1: would be lost"),
        (lambda area: area.generators.clear(), "B1-G1: would be lost"),
        (lambda area: area.halves.clear(), "L-1-3-1: would be lost"),
        (lambda area: area.loads.extend(area.loads[:]), "balance .* off by -600.0 MW"),
        (lambda area: [line.update(reactance=0.1) for line in area.lines.values()], "would carry"),
    ],
)
def test_an_import_finds_its_own_faults(study, monkeypatch, fault, message):
    def faulty_check(model, operator, cut: list[areas.Area], remarks, check=accounts.check):
        for area in cut:
            fault(area)
        check(model, operator, cut, remarks)

    monkeypatch.setattr(accounts, "check", faulty_check)
    assert_refused(RAW, study, message)


def test_a_raw_bus_has_its_own_area_without_a_record_or_a_legible_name(study, tmp_path):
    load = "5,'1',1,3,1,50.0,0.0,0.0,0.0,0.0,0.0,1,1,0"
    more = adding("BUS", bus(5, 3)), adding("LOAD", load), adding("BRANCH", branch(4, 5))
    imported(changed(RAW, study, *more), study)
    assert demands_mw(study) == {"A3": 50, "NORTH": 200, "SOUTH": 400}
    for k, names in enumerate([("\u0421\u0415\u0412", "\u042e\u0413"), ("A/B", "A.B")]):
        text = RAW.read_text().replace("NORTH", names[0]).replace("SOUTH", names[1])
        (file := tmp_path / "named.raw").write_bytes(text.encode("cp1251"))
        assert imported(file, tmp_path / str(k)).buses == {"A1": 2, "A2": 2}


def test_dead_equipment_makes_no_operator_and_no_tie(study):
    winding = "1.0,0.0,0.0,250.0,0.0,0.0,0,0,1.1,0.9,1.1,0.9,33,0,0.0,0.0,0.0"
    planned = "5,6,7,'1',1,1,1,0.0,0.0,2,'P',0,1,1.0", "0.0,0.1,100,0.0,0.2,100,0.0,0.25,100,1,0"
    dead = adding("BUS", *(bus(number, 1, kind=4) for number in (5, 6, 7)))
    more = adding("TRANSFORMER", *planned, *[winding] * 3), adding("BRANCH", branch(4, 5))
    found = imported(changed(RAW, study, dead, *more), study)
    assert (found.buses, len(ties(study))) == ({"NORTH": 2, "SOUTH": 2}, 2)
    assert named(found, "isolated buses") == ["L-4-5-1"]


def test_raw_records_that_the_library_skips_are_converted(study):
    motor = "4,'1',1,1,2,2,1,1,1,1,100.0,0.0,2,60.0" + ",1.0" * 20
    file = changed(
        RAW,
        study,
        adding("BRANCH", branch(2, -3)),
        adding("INDUCTION MACHINE", motor),
        adding("IMPEDANCE CORRECTION", "1,-6.0,3.0,0.0,1.0,6.0,3.0"),
        (",33,0,0.0,0.0,0.0$", ",33,1,0.0,0.0,0.0"),
    )
    imported(file, study)
    assert demands_mw(study) == {"NORTH": 200, "SOUTH": 460}
    assert ties(study)["L-2-3-1"]["limit_mw"] == 250
    assert ties(study)["T-4-2-1"]["reactance"] == pytest.approx(2 * 0.04)  # at 3 degrees


def test_version_35_has_switching_devices_and_distributed_generation(study, tmp_path):
    sections = [
        [],
        [bus(1, 1, kind=3), bus(2, 1), bus(3, 1)],
        ["3,'1',1,1,1,500.0,0.0,0.0,0.0,0.0,0.0,1,1,0,100.0,0.0,1,'x'"],
        [],
        ["1,'1',400.0,0.0,99.0,-99.0,1.0,0,0,100.0,0.0,1.0,0.0,0.0,1.0,1,100.0,800.0,0.0,0,1,1.0"],
        [f"1,{end},'1',0.0,0.1,0.0,' ',600.0{',0.0' * 15},1,1,0.0,1,1.0" for end in (2, 3)],
        [f"2,3,'@{k}',0.0001,900.0,950.0{',0.0' * 10},{k},1,1,2,'COUPLER'" for k in (0, 1)],
    ]
    lines = [line for section in sections for line in (*section, "0 / end")]
    (file := tmp_path / "new.raw").write_text("\n".join(["0,100.0,35,0,0,50.0\n\n", *lines, "Q"]))
    imported(file, study)
    assert demands_mw(study) == {"main": 400}
    found = read(study, "areas/main")["network"]["lines"]
    law = {"from": "B2", "to": "B3", "reactance": pytest.approx(0.0001)}
    assert found["L-2-3-@1"] == law | {"limit_mw": 900, "emergency_limit_mw": 950}
    assert found["L-2-3-@0"] == found["L-2-3-@1"] | {"in_service": 0}


@pytest.mark.parametrize(
    ("addition", "message"),
    [
        (adding("BRANCH", branch(2, 33)), "line 20: bus 33 has no record"),
        (adding("BRANCH", branch(3, 1)), "line 20: repeats L-1-3-1 of line 19"),
        (adding("LOAD", "4,'1',1,2,1,9.0"), "line 11: repeats B4-L1 of line 10"),
        (adding("LOAD", "4,'2',1,2,1,much"), "line 11: field 6 is 'much'"),
        ((r"(?s)^0 / END OF BRANCH.*", ""), "may have been cut off"),
        (adding("FACTS DEVICE", "'UPFC',1,2,1,50.0"), "UPFC is a series FACTS device"),
        ((",33,0,0.0,0.0,0.0$", ",33,7,0.0,0.0,0.0"), "line 23: impedance correction table 7"),
    ],
)
def test_a_raw_record_that_cannot_be_converted_stops_the_import(study, addition, message):
    assert_refused(changed(RAW, study, addition), study, message)


@pytest.mark.parametrize(("mode", "settings"), [(1, (100, -40)), (2, (200, -80))])
def test_a_multi_terminal_link_keeps_its_set_points(study, mode, settings):
    """They are in MW, or in amperes at the 500 kV that the converter at bus 3 holds."""
    records = [f"'MT',3,3,2,{mode},3,0.0,0"]
    for at, setting in zip((2, 4, 3), (*settings, 500), strict=True):
        records.append(
            f"{at},2,30.0,5.0,0.0,10.0,400.0,1.0,1.0,1.5,0.5,0.00625,{setting},1.0,0.0,1"
        )
    records += [f"{k},{at},1,1,'D{k}',0,0.0,1" for k, at in enumerate((2, 4, 3), 1)]
    records += ["1,2,'1',1,1.0,0.0", "2,3,'1',1,1.0,0.0"]
    imported(changed(RAW, study, adding("MULTI-TERMINAL DC", *records)), study)
    fixed_mw = {
        name: tie["limit_mw"] for name, tie in ties(study).items() if tie["to"] == "outside"
    }
    assert fixed_mw == {"MT-2": 100, "MT-3": -60, "MT-4": -40}
    assert demands_mw(study) == {"NORTH": 200, "SOUTH": 400}


@pytest.mark.parametrize("given_mw", [400, 20, 1, 0, -300])
def test_a_vsc_links_limit_and_losses_are_the_same_at_any_set_point(study, tmp_path, given_mw):
    """Each converter has 500 MVA, and loses 2 MW. The second gives so much to its bus."""
    rest = "1.0,2000.0,0.0,0.0,500.0,1000.0,1.0,100.0,-100.0,0,100.0"
    link = "'LINK',1,0.0,1,1.0", f"2,1,1,320.0,{rest}", f"4,2,1,{given_mw},{rest}"
    imported(file := changed(RAW, study, adding("VSC DC LINE", *link)), study)
    tie = ties(study)["VscDcTransmissionLine-LINK"]
    assert (tie["limit_mw"], tie["reverse_limit_mw"], tie["loss_factor"]) == (500, 500, 4 / 500)
    imported(file, tmp_path / "north", only="NORTH")
    export_mw = ties(tmp_path / "north")["VscDcTransmissionLine-LINK"]["limit_mw"]
    assert export_mw == pytest.approx(given_mw, abs=4.1)


def test_an_emulating_link_keeps_both_its_limits(study):
    network = powsybl.network.create_metrix_tutorial_six_buses_network()
    levels, link = network.get_voltage_levels().index, network.get_hvdc_lines().iloc[0]
    network.create_areas(id=[f"of-{v}" for v in levels], area_type=["ControlArea"] * len(levels))
    network.create_areas_voltage_levels(id=[f"of-{v}" for v in levels], voltage_level_id=levels)
    for extension, fields in {
        "hvdcAngleDroopActivePowerControl": {"droop": 40, "p0": 25, "enabled": True},
        "hvdcOperatorActivePowerRange": {"opr_from_cs1_to_cs2": 1000, "opr_from_cs2_to_cs1": 200},
    }.items():
        network.remove_extensions(extension, [link.name])
        network.create_extensions(extension, id=link.name, **fields)
    network.save(file := study.with_name("model.xiidm"))
    imported(file, study)
    tie, stations = ties(study)[link.name], network.get_vsc_converter_stations()
    from_mw = {tie["from"]: tie["limit_mw"], tie["to"]: tie["reverse_limit_mw"]}
    first, second = stations.voltage_level_id[
        [link.converter_station1_id, link.converter_station2_id]
    ]
    assert from_mw == {f"of-{first}": 1000, f"of-{second}": 200}


def ucte(study, nodes, *branches):
    """`nodes` has each one's load and output, and a branch its ends and its status."""
    lines = ["##C 2007.05.01", "##N"]
    for code, (load_mw, made_mw) in nodes.items():
        zone = {"B": "BE", "F": "FR", "E": "ES", "P": "PT", "X": "XX"}[code[0]]
        line = f"{code}AAA 11 {'':12} 0 0 {'':6} {load_mw:7.1f} {0:7.1f} {-made_mw:7.1f} {0:7.1f}"
        lines += [f"##Z{zone}", line + f" {0:7.1f} {-900:7.1f}" * bool(made_mw)]
    for start, end, status in branches:
        name = f"{start}AAA 11 {end}AAA 11 1"
        if status == "T":
            lines += ["##T", f"{name} 0 400.0 400.0 1000. 0.0000 12.000 0.000000    0.0   1500"]
        else:
            lines += ["##L", f"{name} {status} 0.0000 {10 * (status != 2):6.2f} 0.000000   1000"]
    (file := study.with_name("model.uct")).write_text("\n".join(lines))
    return file


@pytest.mark.parametrize(
    "border", [[("F1", "B1", "T")], [("F1", "B1", 2)], [("F1", "X1", 2), ("X1", "B1", 2)]]
)
def test_a_ucte_node_stays_in_its_country_across_a_transformer_or_a_coupler(study, border):
    nodes = {"B1": (100, 600), "B2": (300, 0), "F1": (500, 0), "F2": (100, 400), "X1": (0, 0)}
    imported(ucte(study, nodes, ("B1", "B2", 0), ("F1", "F2", 0), *border), study)
    assert (demands_mw(study), len(ties(study))) == ({"BE": 400, "FR": 600}, 1)


@pytest.mark.parametrize("status", [0, 8])
def test_an_x_node_keeps_its_export_with_a_second_line(study, status):
    nodes = {"B1": (100, 600), "B2": (300, 0), "X1": (200, 0)}
    imported(ucte(study, nodes, ("B1", "B2", 0), ("B2", "X1", 0), ("B1", "X1", status)), study)
    assert {name: tie["limit_mw"] for name, tie in ties(study).items()} == {"X1AAA 11": 200}


def test_a_tie_whose_end_is_dead_is_out_for_the_neighbour_too(study):
    def belgium(status):
        nodes = {"B1": (100, 600), "B2": (300, 0), "B3": (0, 0), "X1": (200, 0)}
        return ucte(study, nodes, ("B1", "B2", 0), ("B2", "B3", status), ("B3", "X1", status))

    imported(belgium(0), study)
    imported(ucte(study, {"F1": (300, 100), "X1": (-200, 0)}, ("F1", "X1", 0)), study)
    imported(belgium(8), study)
    tie = ties(study)["X1AAA 11"]
    assert (tie["from"], tie["to"], tie["limit_mw"]) == ("BE", "FR", 0)


def test_a_spare_line_does_not_hide_the_neighbours_open_half(study):
    nodes = {"B1": (100, 400), "B2": (300, 0), "F1": (100, 100), "F2": (0, 0), "X1": (0, 0)}
    inner = ("B1", "B2", 0), ("F1", "F2", 0)
    imported(ucte(study, nodes, *inner, ("B1", "X1", 0), ("B2", "X1", 8), ("F1", "X1", 8)), study)
    assert [(tie["to"], tie["limit_mw"]) for tie in ties(study).values()] == [("FR", 0)]


def test_an_x_node_inside_an_operator_is_no_tie(study):
    nodes = {"B1": (100, 400), "B2": (300, 0), "X1": (0, 0)}
    imported(ucte(study, nodes, ("B2", "X1", 0), ("B1", "X1", 0)), study)
    assert (read(study, "grid")["areas"], ties(study)) == (["BE"], {})


def test_only_has_the_flows_of_a_second_system_or_stops(study, tmp_path):
    nodes = {"F1": (0, 500), "F2": (200, 0), "F3": (300, 0), "E1": (100, 400), "P1": (300, 0)}
    lines = ("F1", "F2", 0), ("F1", "F3", 0), ("E1", "P1", 0)
    file = ucte(study, nodes | {"E1": (100, 0)}, *lines)
    assert_refused(file, study, "E1AAA 11 P1AAA 11 1: has no flow", only="PT")
    imported(ucte(study, nodes, *lines), study, only="PT")
    assert [tie["limit_mw"] for tie in ties(study).values()] == [-300]


@pytest.mark.parametrize("file", [RAW, BE])
def test_a_byte_order_mark_or_compression_changes_nothing(study, tmp_path, file):
    imported(file, study)
    content = file.read_text().replace("\n", "\r\n").encode("utf-8-sig")
    (marked := tmp_path / file.name.upper()).write_bytes(content)
    (packed := tmp_path / f"{file.name}.gz").write_bytes(
        gzip.compress(content.replace(b"\n", b"").replace(b"'", b'"'))
    )
    for k, other in enumerate([marked, packed, archive(study, {f"a/{file.name}": content})]):
        imported(other, tmp_path / str(k))
        assert (ties(tmp_path / str(k)), demands_mw(tmp_path / str(k))) == (
            ties(study),
            demands_mw(study),
        )


def archive(study, members):
    with zipfile.ZipFile(file := study.with_name("model.zip"), "w") as packed:
        for name, content in members.items():
            packed.writestr(name, content)
    return file


def assert_one_tie_between_belgium_and_france(study):
    ((name, tie),) = ties(study).items()
    assert (name, tie["from"], tie["to"]) == ("XBF", "BE", "FR")
    assert tie["limit_mw"] == pytest.approx(math.sqrt(3) * 400, abs=1e-3)


def test_node_breaker_and_bus_branch_neighbours_have_a_tie(study, tmp_path):
    points = cgmes.boundary_set("XBF")
    for name, model in ("BE", cgmes.belgium()), ("FR", cgmes.france(nodes=True)):
        imported(cgmes.write(tmp_path / name, **{name: model}, BD=points), study)
    assert_one_tie_between_belgium_and_france(study)


def test_a_tie_that_has_its_connectivity_nodes_name_keeps_it(study, tmp_path):
    """As earlier releases named one between two node-breaker models."""
    models = {"BE": cgmes.belgium(nodes=True), "FR": cgmes.france(nodes=True)}
    imported(files := cgmes.write(tmp_path / "day", **models, BD=cgmes.boundary_set("XBF")), study)
    for file in study.rglob("*.json"):
        file.write_text(file.read_text().replace('"XBF"', '"XBF-point"'))
    imported(files, study)
    assert [*ties(study)] == ["XBF-point"]


def test_each_operator_may_have_a_folder_with_files_of_the_same_names(study, tmp_path):
    for name, model in ("BE", cgmes.belgium()), ("FR", cgmes.france()):
        cgmes.write(tmp_path / "day" / name, model=model, BD=cgmes.boundary_set("XBF"))
    files = {f"./{f.parent.name}/{f.name}": f.read_bytes() for f in tmp_path.glob("day/*/*")}
    for source, out in (tmp_path / "day", study), (archive(study, files), tmp_path / "other"):
        imported(source, out)
        assert_one_tie_between_belgium_and_france(out)


def test_two_lines_to_a_boundary_point_keep_its_export_and_its_tie(study, tmp_path):
    model, points = (
        cgmes.belgium(more_lines={"BE-2X": ("BE2", "XBF", 10, 1000)}),
        cgmes.boundary_set("XBF"),
    )
    imported(cgmes.write(tmp_path / "be", BE=model, BD=points), study)
    assert ties(study)["XBF"]["limit_mw"] == 200
    imported(cgmes.write(tmp_path / "fr", FR=cgmes.france(), BD=points), study)
    assert ties(study)["XBF"]["reactance"] == pytest.approx(10 * 100 / 400**2)  # France's line
    assert [*read(study, "areas/BE")["network"]["lines"]] == ["BE-12", "BE-1X", "BE-2X"]


LATER = "2030-01-31T01:30:00Z"
AT_THE_BORDER = cgmes.belgium()["TP"].replace(
    '-load-t1"><cim:Terminal.TopologicalNode rdf:resource="#_BE2"',
    '-load-t1"><cim:Terminal.TopologicalNode rdf:resource="#_XBF"',
)


@pytest.mark.parametrize(
    ("parts", "message"),
    [
        (
            {"BD": cgmes.boundary_set("XBN")},
            "BE-1X: ends at a boundary point that the boundary set",
        ),
        ({"L": {"SSH": cgmes.belgium(310, time=LATER)["SSH"]}}, "L_SSH_001.xml: is a second state"),
        ({"FR": cgmes.france(time=LATER)}, "FR_SSH_001.xml: is for another hour than BE_SSH"),
        ({"FR": {"EQ": "<rdf"}}, "FR_EQ_001.xml: is no valid XML"),
        (
            {"BE": cgmes.belgium() | {"TP": AT_THE_BORDER}},
            "BE2-load is in service, but cannot be read",
        ),
    ],
)
def test_cgmes_files_that_are_not_one_whole_model_stop_the_import(study, tmp_path, parts, message):
    parts = {"BE": cgmes.belgium(), "BD": cgmes.boundary_set("XBF")} | parts
    assert_refused(cgmes.write(tmp_path / "files", **parts), study, message)


def test_a_link_with_a_smoothing_reactor_is_read(study, tmp_path):
    (files := tmp_path / "files").mkdir()
    powsybl.network.create_four_substations_node_breaker_network().save(files / "model", "CGMES")
    imported(files, tmp_path / "plain")
    text = (equipment := files / "model_EQ.xml").read_text()
    end = re.findall(r"(?s)<cim:DCTerminal .*?</cim:DCTerminal>", text)[0]
    (node,) = re.findall(r'DCNode rdf:resource="#([^"]*)"', end)
    unit = re.findall(r'<cim:DCConverterUnit rdf:ID="([^"]*)"', text)[0]
    more = (
        f'<cim:DCNode rdf:ID="_between"><cim:DCNode.DCEquipmentContainer rdf:resource="#{unit}"/>'
    )
    more += '</cim:DCNode><cim:DCSeriesDevice rdf:ID="_reactor"></cim:DCSeriesDevice>'
    for number, at in enumerate((node, "_between"), 1):
        more += (
            f'<cim:DCTerminal rdf:ID="_reactor-{number}">'
            f"<cim:ACDCTerminal.sequenceNumber>{number}</cim:ACDCTerminal.sequenceNumber>"
            '<cim:DCTerminal.DCConductingEquipment rdf:resource="#_reactor"/>'
            f'<cim:DCBaseTerminal.DCNode rdf:resource="#{at}"/></cim:DCTerminal>'
        )
    equipment.write_text(text.replace(end, end.replace(node, "_between") + more))
    imported(files, study)
    assert len(ties(study)) == 2
    assert ties(study) == ties(tmp_path / "plain")


@pytest.mark.parametrize("nodes", [False, True])
def test_cgmes_equipment_that_is_not_in_service_is_out(study, tmp_path, nodes):
    spare = {"BE-12%232": ("BE1", "BE2", 20, 2000), "BE-21": ("BE2", "BE1", 20, 2000)}
    model = cgmes.belgium(more_lines=spare, nodes=nodes)
    state = "<cim:Equipment.inService>false</cim:Equipment.inService>"
    for name in "BE-21", "BE1-unit":
        out = f'<cim:Equipment rdf:about="#_{name}">{state}</cim:Equipment></rdf:RDF>'
        model["SSH"] = model["SSH"].replace("</rdf:RDF>", out)
    imported(cgmes.write(tmp_path / "be", BE=model, BD=cgmes.boundary_set("XBF")), study)
    lines = read(study, "areas/BE")["network"]["lines"]
    assert [name for name in lines if lines[name].get("in_service", 1)] == ["BE-12", "BE-12#2"]
    assert read(study, "areas/BE")["network"]["generator_bus"] == {}


def test_in_service_says_nothing_if_no_branch_has_it(study, tmp_path):
    model, state = cgmes.belgium(), "<cim:Equipment.inService>false</cim:Equipment.inService>"
    for name in "BE-12", "BE-1X", "BE2-load":
        out = f'<cim:Equipment rdf:about="#_{name}">{state}</cim:Equipment></rdf:RDF>'
        model["SSH"] = model["SSH"].replace("</rdf:RDF>", out)
    found = imported(cgmes.write(tmp_path / "be", BE=model, BD=cgmes.boundary_set("XBF")), study)
    assert (named(found, "inService"), demands_mw(study)) == (["BE_SSH_001.xml"], {"BE": 300})


def test_cgmes_3_may_have_a_boundary_file_for_each_border(study, tmp_path):
    model = cgmes.belgium(more_lines={"BE-2X": ("BE2", "XBN", 10, 1000)}, nodes=True)
    parts = {point: {"EQ": cgmes.boundary_set(point)["EQBD"]} for point in ("XBF", "XBN")}
    parts["XBN"]["EQ"] = re.sub("<cim:BaseVoltage .*", "", parts["XBN"]["EQ"])
    for file in cgmes.write(tmp_path / "be", BE=model, **parts).iterdir():
        file.write_text(cgmes.in_version_3(file.read_text()))
    imported(tmp_path / "be", study)
    assert {name: tie["limit_mw"] for name, tie in ties(study).items()} == {
        "XBF-point": 200,
        "XBN-point": 0,
    }
