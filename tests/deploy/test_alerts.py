"""The shipped alerts and dashboard, judged by Prometheus's own tool."""

import json
import re
import shutil
import subprocess
from pathlib import Path

import pytest

RULES = Path("deploy/prometheus/rules.yml").resolve()
DASHBOARD = Path("deploy/grafana/tieline.json").read_text()
REFUSED = 'tieline_run_seconds_count{kind="publishing",outcome="refused",'

# For each series, its healthy value, its values in a fault, and the alert that must then fire.
FAULTS = {
    "up{": (1, "0x20", "NodeDown"),
    "tieline_leader{": (1, "0x20", "NoLeader"),
    "tieline_handovers_total{": (9, "9+1x20", "LeaderKeepsChanging"),
    'tieline_link_up{to="workers",': (1, "0x20", "LinkDown"),
    'tieline_area_relayed{area="a",': (0, "1x20", "AreaRelayed"),
    'tieline_area_attending{area="a",': (1, "0x20", "AreaCutOff"),
    'tieline_area_can_answer{area="a",': (1, "0x20", "AreaCannotAnswer"),
    'tieline_run_obstacles{run="slot",': (0, "1x20", "RunWouldFail"),
    'tieline_area_held{area="a",': (0, "1x20", "AreaHeld"),
    'tieline_area_absent{area="a",': (0, "1x20", "AreaAbsent"),
    'tieline_standing_vote_versions_left{area="a",': (96, "0x20", "StandingVoteEnding"),
    "tieline_coordinator_heard{": (1, "0x20", "CoordinatorUnheard"),
    'tieline_workers{state="idle",': (2, "0x20", "NoWorker"),
    "tieline_clock_disputed{": (0, "1x20", "ClockDisputed"),
    REFUSED: (0, "0x10 1x10", "RunRefused"),
    "tieline_missed_slots_total{": (3, "3x10 4x10", "SlotMissed"),
    "tieline_urgent_run_left_seconds{": (600, "60x20", "DeadlineNear"),
    "tieline_unsaved_runs{": (0, "1x20", "RunUnsaved"),
    "tieline_shed_mw{": (0, "5x20", "Shortage"),
    "tieline_reserve_short_mw{": (0, "5x20", "Shortage"),
    "tieline_overload_mw{": (0, "5x20", "Shortage"),
    "tieline_certificate_expiry_timestamp_seconds{": (9e6, "2e6x20", "CertificateExpiring"),
    "tieline_store_filling{": (0, "1x20", "StoreFilling"),
    "tieline_store_full{": (0, "1x20", "StoreFull"),
    "tieline_store_damaged{": (0, "1x20", "StoreDamaged"),
    "tieline_disk_hung{": (0, "1x20", "DiskHung"),
    "tieline_archive_failing{": (0, "1x20", "ArchiveFailing"),
}
HEALTHY = {series: f"{value}x20" for series, (value, _, _) in FAULTS.items()}

needs_promtool = pytest.mark.skipif(not shutil.which("promtool"), reason="needs promtool")


def scene(values, *alerts):
    """Exactly these alerts fire after twenty minutes."""
    series = [
        {"series": f'{name}job="tieline",instance="n"}}', "values": v} for name, v in values.items()
    ]
    firing = [{"labels": f'{{alertname="Tieline{alert}"}}', "value": 1} for alert in alerts]
    expression = 'group by (alertname) (ALERTS{alertstate="firing"})'
    check = {"expr": expression, "eval_time": "20m", "exp_samples": firing}
    return {"interval": "1m", "input_series": series, "promql_expr_test": [check]}


def promtool(folder, verb, document):
    (path := folder / "rules.yml").write_text(json.dumps(document))
    verdict = subprocess.run(["promtool", verb, "rules", path], capture_output=True, text=True)
    assert verdict.returncode == 0, verdict.stdout + verdict.stderr


@needs_promtool
def test_each_fault_fires_its_own_alert_and_health_fires_none(tmp_path):
    scenes = [scene(HEALTHY | {name: bad}, alert) for name, (_, bad, alert) in FAULTS.items()]
    promtool(tmp_path, "test", {"rule_files": [str(RULES)], "tests": [scene(HEALTHY), *scenes]})


@needs_promtool
def test_a_group_that_is_wholly_down_or_forgotten_raises_an_alert(tmp_path):
    gone = {series: f"{value}x5 stale" for series, (value, _, _) in FAULTS.items()}
    scenes = [
        scene(gone | {"up{": "1x5 0x15"}, "NodeDown", "NoLeader"),
        scene(gone, "NothingScraped"),
    ]
    promtool(tmp_path, "test", {"rule_files": [str(RULES)], "tests": scenes})


@needs_promtool
@pytest.mark.parametrize(
    ("counter", "alert"), [("tieline_missed_slots_total{", "SlotMissed"), (REFUSED, "RunRefused")]
)
def test_what_a_node_counts_before_its_first_scrape_raises_an_alert(tmp_path, counter, alert):
    healthy = HEALTHY | {"tieline_missed_slots_total{": "0x20"}

    def after_gap(minutes, before, after, *alerts, restarted=True):
        """The node is scraped again from the 19th minute on."""
        series = f"{{}}x{18 - minutes} stale _x{minutes - 1} {{}}x1".format
        started = series(-3600, 18.5 * 60 if restarted else -3600)
        values = {counter: series(before, after), "process_start_time_seconds{": started}
        return scene(healthy | values, *alerts)

    scenes = [
        after_gap(17, 0, 1, alert),
        after_gap(5, 1, 1, alert),  # The counter has begun again, and reached the same value.
        after_gap(17, 1, 0),
        after_gap(17, 1, 1, restarted=False),
        scene(healthy | {counter: "1x20", "process_start_time_seconds{": "0x20"}),
    ]
    promtool(tmp_path, "test", {"rule_files": [str(RULES)], "tests": scenes})


@needs_promtool
def test_the_dashboards_queries_parse(tmp_path):
    queries = [t["expr"] for panel in json.loads(DASHBOARD)["panels"] for t in panel["targets"]]
    rules = [{"record": f"panel:{i}", "expr": query} for i, query in enumerate(queries)]
    promtool(tmp_path, "check", {"groups": [{"name": "dashboard", "rules": rules}]})


def test_only_documented_metrics_are_used():
    used = set(re.findall(r"\btieline_(\w+?)(?:_count|_bucket)?\b", RULES.read_text() + DASHBOARD))
    assert used - set(re.findall(r"\n- `(\w+)", Path("docs/api.md").read_text())) == set()
