"""Setting parties up with one command on each machine, and renewing their certificates."""

import json
import os
import re
import shutil
import socket
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack, closing
from datetime import UTC, datetime, timedelta
from pathlib import Path

import pytest
from cryptography import x509
from tieline.client import Access, BadRequestError, Gateway
from tieline.generate import Settings, generate
from tieline.operations.party import expiry, invitation
from tieline.operations.party.party import Party
from tieline.operations.programs import program
from tieline.study import load_study

from tests.deploy.parties import Organisation, new_host, stream_of_runs, tieline
from tests.waiting import eventually

pytestmark = pytest.mark.xdist_group("invitations")  # They share one service.


def launch(who, *arguments):
    """A command, on a machine whose systemctl only notes what it is asked."""
    for name in ("systemctl", "loginctl"):
        if not (mock := who.root / "bin" / name).exists():
            mock.parent.mkdir(parents=True, exist_ok=True)
            mock.write_text(f'#!/bin/sh\necho "$@" >> {who.root}/asked\n')
            mock.chmod(0o755)
    words = [str(word) for word in (program("tieline"), *arguments, "--json")]
    path = {"PATH": f"{who.root}/bin:{os.environ['PATH']}"}
    pipe = subprocess.PIPE
    process = subprocess.Popen(words, stdout=pipe, stderr=pipe, env=os.environ | path)
    who.processes[f"command {process.pid}"] = process
    return process


def invitations(administrator, count):
    lines = (line.decode() for line in administrator.stderr)
    found = filter(None, (re.fullmatch(r"On (\S+), .* join (\S+)\n", line) for line in lines))
    return [next(found).groups() for _ in range(count)]


def join(who, host, code):
    return launch(who, "enrol", "join", code, "--listen", host, "--dir", who.root / host)


def start_nodes(who, machine):
    output, errors = machine.communicate()
    assert machine.returncode == 0, errors
    for _, verb, config in json.loads(output)["commands"]:
        folder = Path(config).parent
        who.machines[folder.name], who.roles[folder.name] = folder, verb
        who.start(folder.name)


def set_up(who, size, *options):
    hosts = [f"--replica={new_host()}" for _ in range(size)]
    administrator = launch(who, "party", "setup", who.folder, *hosts, *options)
    invited = invitations(administrator, size + options.count("--workers-on"))
    for machine in [join(who, host, code) for host, code in invited]:
        start_nodes(who, machine)
    assert administrator.wait() == 0
    who.await_ready()


def workers(area):
    with Gateway(Access.open(area.folder).endpoint(area.area)) as gateway:
        return list(gateway.status().workers)


def held(path):
    return x509.load_pem_x509_certificate(path.read_bytes())


@pytest.fixture(scope="module")
def service(tmp_path_factory) -> Iterator[tuple[Organisation, Organisation]]:
    root = tmp_path_factory.mktemp("invitations")
    generate(study := root / "study", Settings(1, (5, 8), ties=0, periods=6, seed=2))
    (name,) = load_study(study).grid.areas
    with ExitStack() as stack:
        coordination = stack.enter_context(closing(Organisation(root / "coordination", None)))
        area = stack.enter_context(closing(Organisation(root / name, name)))
        set_up(coordination, 1)
        card, fingerprint = (
            coordination.folder / "card.json",
            Party(coordination.folder).card.fingerprint,
        )
        set_up(
            area,
            3,
            "--area",
            name,
            "--card",
            card,
            "--fingerprint",
            fingerprint,
            "--workers-on",
            new_host(),
        )
        coordination.admit(area)
        for party in (area, coordination):
            party.load(study)
        eventually(lambda: len(workers(area)) == 4)
        yield coordination, area


def test_the_timer_is_enabled_and_its_command_renews(service):
    _, area = service
    (timer,), (unit,) = area.folder.glob("*.timer"), area.folder.glob("*.service")
    assert f"enable --now {timer}" in (area.root / "asked").read_text()
    subprocess.run(["systemd-analyze", "verify", timer, unit], check=True)
    command = unit.read_text().partition("ExecStart=")[2]
    assert b"Nothing was due" in subprocess.check_output(command, shell=True)


def test_certificates_in_their_last_third_are_renewed_while_runs_commit(service, monkeypatch):
    coordination, area = service
    area.enrol("retired", "operator")
    area.enrol("forgotten", "worker")
    kept = [
        area.machines.pop("retired") / "operator.pem",
        area.machines.pop("forgotten") / "node.pem",
    ]
    paths = [area.folder / "operator.pem", *(node / "node.pem" for node in area.machines.values())]
    before = {path: held(path) for path in [*paths, *kept]}

    class NineMonthsOn:
        now = staticmethod(lambda _: datetime.now(UTC) + timedelta(270))

    with stream_of_runs(coordination, timedelta(0)):
        with monkeypatch.context() as later:
            later.setattr(expiry, "datetime", NineMonthsOn)
            assert area.party("renew")["stored"]
        eventually(lambda: all(held(path) != before[path] for path in paths))
        eventually(lambda: serving_generations(area) == {2})
        area.party("revoke", "--superseded")
    assert all(held(path).public_key() == before[path].public_key() for path in paths)
    assert Party(area.folder).trust.own.revoked == ()
    assert [len(Party(area.folder).register.of(n)) for n in ("retired", "forgotten")] == [1, 1]

    area.party("renew", "retired")
    tieline("party", "status", kept[0].parent)
    assert held(kept[0]) != before[kept[0]]


def serving_generations(who):
    return {c["generation"] for c in who.party("status")["certificates"] if c["serving"]}


def test_a_backup_of_the_party_revokes_what_was_renewed_after_it(service):
    coordination, _ = service
    coordination.enrol("visitor", "reader")
    shutil.copytree(coordination.folder, backup := coordination.root / "backup")
    coordination.party("renew", "visitor")
    renewed = Party(coordination.folder).register.of("visitor")[-1]
    shutil.copy(coordination.folder / "trust.json", backup)
    shutil.rmtree(coordination.folder)
    backup.rename(coordination.folder)
    coordination.party("revoke", "visitor")
    trust = Party(coordination.folder).trust
    assert renewed.serial in trust.own.revoked
    assert trust.renewals == ()
    with pytest.raises(BadRequestError, match="has been revoked"):
        coordination.party("renew", "visitor")


def test_a_replica_that_is_invited_again_catches_up_and_founds_nothing(service):
    _, area = service
    name = f"{area.area}-gateway-2"
    area.stop(name)
    shutil.rmtree(area.machines[name])
    administrator = launch(area, "party", "invite", area.folder, name)
    ((host, code),) = invitations(administrator, 1)
    machine = launch(
        area, "enrol", "join", code, "--listen", host, "--dir", area.root / host, "--workers", 0
    )
    assert (administrator.wait(), machine.wait()) == (0, 0)
    assert not (area.machines[name] / "data").exists()
    start_nodes(area, machine)
    area.await_ready()


def test_a_machine_takes_nothing_from_a_caller_without_its_code(tmp_path):
    with closing(Organisation(tmp_path, None)) as who:
        party = Party.found(who.folder, None, [host := new_host()])
        right, wrong = (invitation.Invitation.to(f"{host}:7400", "coordinator-0") for _ in "12")
        machine = join(who, host, right.code)
        assert b"Waiting" in machine.stderr.readline()
        assert invitation.call(party, wrong) is None
        assert b"another code" in machine.stderr.readline()
        socket.create_connection((host, 7400)).close()
        assert not (tmp_path / host).exists()
        assert party.register.of("coordinator-0") == []
        assert invitation.call(party, right) == ["coordinator-0"]
        assert machine.wait() == 0
        assert (tmp_path / host / "coordinator-0" / "data").exists()


def test_setting_up_can_be_repeated_after_an_interruption_or_a_misspelt_setting(tmp_path):
    service, host = Party.found(tmp_path / "service", None, [new_host()]), new_host()
    card = "--card", service.folder / "card.json", "--fingerprint", service.card.fingerprint
    with closing(Organisation(tmp_path, "zürich")) as who:
        setup = "party", "setup", who.folder, "--area", who.area, *card, "--replica"
        invitations(interrupted := launch(who, *setup, host), 1)
        interrupted.kill()
        assert b"already belongs" in launch(who, *setup, new_host()).communicate()[1]
        administrator = launch(who, *setup, host)
        ((_, code),) = invitations(administrator, 1)
        (tmp_path / host / "z_rich-gateway-0/data").mkdir(parents=True)  # as `init` begins
        command = "enrol", "join", code, "--listen", host, "--dir", tmp_path / host
        for option in ("--set", "--set-workers"):
            machine = launch(who, *command, option, "monitr={}")
            assert b"monitr: is an unknown field" in machine.communicate()[1]
        start_nodes(who, launch(who, *command))
        assert administrator.wait() == 0
        who.await_ready()


def test_an_authority_is_not_retired_before_each_node_has_its_renewal(tmp_path):
    service = Party.found(tmp_path / "service", None, [new_host()])
    with closing(Organisation(tmp_path, "zürich")) as area:
        area.found(3)
        Party(area.folder).admit(service.card)
        area.open_for_business()
        area.stop(away := area.replicas[2])
        usual = json.loads(area.config("worker").read_bytes())
        gateways = [replica.api for replica in Party(area.folder).trust.own.replicas]
        restart_worker(area, {"gateways": gateways, "tls": usual["tls"] | {"trust": None}})
        area.party("rotate")
        eventually(lambda: area.party("renew") and Party(area.folder).register.of("worker")[1:])
        eventually(lambda: objection_to_retiring(area).endswith(f"them: worker, {away}"))
        restart_worker(area, usual)
        renewed = Party(area.folder).register.of("worker")[-1].certificate
        eventually(lambda: held(area.machines["worker"] / "node.pem") == renewed)
        eventually(lambda: objection_to_retiring(area).endswith(f"them: {away}"))
        area.start(away)
        eventually(lambda: not objection_to_retiring(area))
        area.await_ready()
        eventually(lambda: workers(area))


def restart_worker(area, config):
    area.stop("worker")
    area.config("worker").write_text(json.dumps(config))
    area.start("worker")


def objection_to_retiring(who):
    try:
        who.party("retire")
    except BadRequestError as error:
        return str(error)
    return ""
