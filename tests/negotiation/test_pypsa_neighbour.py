"""A PyPSA area with a phase shifter, beside one whose contingencies send power through it."""

import pytest
from tieline.area.engines.search_settings import DEFAULT_SETTINGS
from tieline.area.engines.translated_engine import TranslatedEngine, engine_for_own_file
from tieline.area.model.inputs import AreaInputs
from tieline.reference.audit import audit
from tieline.study import load_study

from bench.rehearsal import Setting, rehearse
from tests.catalogue.handmade import unit_document
from tests.negotiation.meshed_studies import optimum
from tests.negotiation.test_border_security import detour, study_of

pypsa = pytest.importorskip("pypsa", reason="`make test` installs it")
from tieline.adapter.pypsa import write_area  # noqa: E402


@pytest.mark.parametrize("is_translated", [True, False])
def test_its_shift_and_its_reactances_count_for_its_neighbour(is_translated, negotiator, tmp_path):
    files = detour()
    files["grid.json"]["base_mva"] = files["areas/a.json"]["network"]["base_mva"] = 100
    plain = {"from": "P", "to": "Q", "reactance": 0.2, "limit_mw": 400}
    files["areas/b.json"] |= {"demand": 50, "thermal_generators": {"g": unit_document(0, 90, 30)}}
    files["areas/b.json"]["network"] = {
        "base_mva": 100,
        "load_share": {"P": 1, "Q": 0},
        "lines": {"plain": plain, "shifter": plain | {"reactance": 0.1, "shift_degrees": 4}},
        "generator_bus": {"g": "Q"},
        "tie_bus": {"x": "P", "y": "Q"},
    }
    study_of(tmp_path, files)

    # At 10 kV an ohm is one per unit on 100 MVA.
    network = pypsa.Network()
    network.add("Bus", ["P", "Q"], v_nom=10)
    network.add("Load", "town", bus="P", p_set=50)
    network.add("Line", "plain", bus0="P", bus1="Q", x=0.2, s_nom=400)
    network.add("Transformer", "shifter", bus0="P", bus1="Q", x=0.4, s_nom=400, phase_shift=4)
    network.add("Generator", "g", bus="Q", p_nom=90, marginal_cost=30)
    if not is_translated:
        network.add("Generator", "h", bus="Q", p_nom=1, marginal_cost=999, committable=True)
        network.generators.loc["h", ["shut_down_cost", "up_time_before"]] = 1, 0
    tie_bus, path = {"x": "P", "y": "Q"}, tmp_path / "areas/b.json"
    write_area(network, path, tie_bus, share_market_flows=True, share_equivalent=True)
    study = load_study(tmp_path)
    engine = engine_for_own_file(AreaInputs.from_study(study, "b"), DEFAULT_SETTINGS)
    assert isinstance(engine, TranslatedEngine) == is_translated

    run = rehearse(study, Setting(negotiator, improve_for_s=0))
    assert run.result, run.reason
    verdict = audit(study, run.result)
    assert verdict.violations == ()
    assert verdict.cost == pytest.approx(optimum(files), rel=5e-3)
