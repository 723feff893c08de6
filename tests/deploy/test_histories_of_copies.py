"""Random histories of copies of the service's folder, against a plain model of who is accepted."""

import random
import shutil
import time
from contextlib import suppress
from dataclasses import dataclass, field
from unittest.mock import patch

import pytest
from cryptography import x509
from tieline.client import Access, BadRequestError
from tieline.operations.party import origin
from tieline.operations.party.party import Party

from tests.deploy.test_keys_of_old_copies import NAME, admit


@dataclass
class Copy:
    """A folder, and by serial number what the model says that it knows and has revoked."""

    party: Party
    known: set[str] = field(default_factory=set)
    revoked: set[str] = field(default_factory=set)


class History:
    def __init__(self, root, seed):
        self.root, self.random = root, random.Random(seed)
        self.north = Party.found(root / "north", "north", ["b.example"])
        self.copies = [Copy(Party.found(root / "copy-0", None, ["a.example"]))]
        self.certificates, self.keys, self.told = {}, [], set()
        self.admit(self.copies[0])

    def step(self, copy=None):
        copy = copy or self.random.choice(self.copies)
        steps = [self.enrol, self.renew, self.revoke, self.supersede, self.merge, self.admit]
        steps = [*steps, self.back_up] if len(self.copies) < 3 else steps
        self.random.choice(steps if copy.known else [self.enrol, self.back_up])(copy)
        while copy.party.outnumber([]):  # as any command does that reaches the group
            pass
        for issued in copy.party.register.of(NAME):
            self.certificates[issued.serial] = issued.certificate
            copy.known.add(issued.serial)
        return copy

    def key(self, serial):
        """Keys are numbered in the order of their grants."""
        return self.keys.index(self.certificates[serial].public_key())

    def newest_key(self, copy):
        return max(map(self.key, copy.known))

    def enrol(self, copy):
        copy.party.enrol(machine := self.root / f"machine-{len(self.keys)}", "coordinator", NAME)
        held = x509.load_pem_x509_certificate((machine / "node.pem").read_bytes())
        self.keys.append(held.public_key())

    def renew(self, copy):
        if self.newest_key(copy) not in map(self.key, copy.revoked):
            copy.party.renew([NAME])

    def revoke(self, copy):
        copy.party.revoke(NAME)
        copy.revoked |= copy.known

    def supersede(self, copy):
        copy.party.revoke_superseded([NAME])
        copy.revoked |= {each for each in copy.known if self.key(each) < self.newest_key(copy)}

    def back_up(self, copy):
        folder = shutil.copytree(copy.party.folder, self.root / f"copy-{len(self.copies)}")
        self.copies.append(Copy(Party(folder), {*copy.known}, {*copy.revoked}))

    def merge(self, copy):
        """The group has another copy's file, and has seen that copy's certificates."""
        other = self.random.choice(self.copies)
        copy.party.learn(self.certificates[each] for each in sorted(other.known, key=self.key))
        copy.party.merge(other.party.trust)
        copy.known |= other.known
        ended = {*map(self.key, copy.revoked | other.revoked)}
        copy.revoked = {each for each in copy.known if self.key(each) in ended}

    def admit(self, copy):
        with suppress(BadRequestError):  # The card is no later, and revokes nothing more.
            admit(self.north, copy.party)
        self.told |= copy.revoked

    def refused_by(self, party):
        """A client asks for the generation, and then for the certificate that it was shown."""
        endpoint, refused = Access.open(party.folder).endpoint(), set()
        for serial, certificate in self.certificates.items():
            names = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
            asked = {e.server_names[NAME] for e in (endpoint, endpoint.accepting({NAME: serial}))}
            if asked.isdisjoint(names.value.get_values_for_type(x509.DNSName)):
                refused.add(serial)
        return refused


@pytest.mark.parametrize("seed", range(8))
def test_clients_refuse_just_the_revoked_and_only_the_last_grant_is_the_newest(
    tmp_path, monkeypatch, seed
):
    history = History(tmp_path, seed)
    with monkeypatch.context() as earlier_release:
        earlier_release.setattr(origin, "dated", lambda name, _: name)
        for _ in range(seed % 2 * 8):
            history.step(history.copies[0])
    for _ in range(30):
        copy = history.step()
        assert copy.known.intersection(copy.party.trust.own.revoked) == copy.revoked
        assert history.refused_by(copy.party) == copy.revoked
        assert history.refused_by(history.north) == history.told
        if copy.known:
            assert history.key(copy.party.register.of(NAME)[-1].serial) == history.newest_key(copy)


class HistoryWithWrongClocks(History):
    """The clocks decide between grants that do not know of each other, so those have right ones.

    A copy that knows every key grants one by a wrong clock, and then another by the right one.
    """

    def enrol(self, copy):
        if len({*map(self.key, copy.known)}) == len(self.keys):
            wrong = time.time_ns() + self.random.randint(-400, 400) * 86400 * 10**9
            with patch.object(time, "time_ns", lambda: wrong):
                super().enrol(copy)
        super().enrol(copy)


@pytest.mark.parametrize("seed", range(16))
def test_the_last_grant_is_the_newest_after_wrong_clocks(tmp_path, seed):
    history = HistoryWithWrongClocks(tmp_path, seed)
    for _ in range(30):
        copy = history.step()
        assert copy.known.intersection(copy.party.trust.own.revoked) == copy.revoked
        if copy.known:
            assert history.key(copy.party.register.of(NAME)[-1].serial) == history.newest_key(copy)
