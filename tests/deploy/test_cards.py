"""No party can take another's name by the card that it sends. No daemon runs."""

from dataclasses import replace
from pathlib import Path

import pytest
from tieline.client import BadRequestError
from tieline.client.trust import Card
from tieline.operations.party import cards
from tieline.operations.party.authority import Authority
from tieline.operations.party.party import Party

from tests.deploy.parties import tieline


class Parties:
    """A coordination service that has admitted the north and the south."""

    def __init__(self, root: Path) -> None:
        self.root = root
        self.coordination = Party.found(root / "coordination", None, ["127.0.0.1:1"])
        self.north, self.south = (Party.found(root / a, a, ["a"]) for a in ("north", "south"))
        for area in (self.north, self.south):
            self.admit(area.folder / "card.json")

    def admit(self, card: Path, *options: str) -> None:
        fingerprint = ["--fingerprint", cards.read_card(card).fingerprint]
        tieline(
            "party", "admit", self.coordination.folder, card, *fingerprint, *options, status=None
        )

    def forge(self, area: str) -> Path:
        """A card with an authority that nobody has seen yet."""
        fresh = Authority.new()
        cards.write_card(path := self.root / "forged", Card(area, 9, (fresh.pem,), (), ()), [fresh])
        return path

    def refuse(self, words: str, card: Path, *options: str) -> None:
        before = self.coordination.trust
        with pytest.raises(BadRequestError, match=words):
            self.admit(card, *options)
        assert self.coordination.trust == before


@pytest.fixture
def parties(tmp_path: Path) -> Parties:
    return Parties(tmp_path)


def test_an_update_cannot_name_another_area(parties: Parties) -> None:
    parties.south.revoke("operator")
    card = parties.south.folder / "card.json"
    genuine = card.read_text()
    card.write_text(genuine.replace('"south"', '"north"'))
    parties.refuse("not signed by the authority that was admitted", card)
    parties.refuse("is south, but the card names north", card, "--area", "south")
    parties.refuse("not signed by the authority that was admitted", parties.forge("north"))
    card.write_text(genuine.replace('"south"', '"west"'))
    parties.refuse("names west, but has south's authority", card)


def test_a_signature_covers_the_whole_card(parties: Parties) -> None:
    parties.south.revoke("operator")
    card = parties.south.folder / "card.json"
    card.write_text(card.read_text().replace(parties.south.card.revoked[0], "1"))
    parties.refuse("not signed", card)


def test_a_service_with_replicas_admits_a_new_area_only_by_name(parties: Parties) -> None:
    parties.coordination.enrol(parties.root / "replica", "coordinator", "coordinator-0")
    parties.refuse("--area: is required", parties.forge("west"))
    parties.admit(parties.forge("west"), "--area", "west")
    assert parties.coordination.trust.partner("west")


def test_an_area_that_has_lost_its_key_returns_after_it_is_expelled(parties: Parties) -> None:
    again = Party.found(parties.root / "again", "north", ["a"])
    parties.refuse("tieline party expel", again.folder / "card.json", "--area", "north")
    parties.coordination.expel("north")
    parties.admit(again.folder / "card.json", "--area", "north")
    assert parties.coordination.trust.partner("north") == again.card


def test_a_partner_that_missed_the_start_of_a_rotation_takes_its_end(parties: Parties) -> None:
    north = parties.north
    north.rotate()
    north.enrol(north.folder, "operator", "operator")
    north.retire()
    north.admit(parties.coordination.card)
    parties.admit(north.folder / "card.json")
    assert parties.coordination.trust.partner("north") == north.card


def test_a_card_cannot_fill_the_trust_file(parties: Parties) -> None:
    with pytest.raises(BadRequestError, match="larger than"):
        parties.coordination.admit(replace(parties.north.card, revoked=("f" * 40,) * 1000))
