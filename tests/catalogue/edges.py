"""Studies that are only just feasible.

In each, the last area (or two) of a generated study becomes a small handmade pocket, which has no
room at all in the middle period.
"""

from dataclasses import replace

import numpy as np
from tieline.generate import Settings
from tieline.generate.draft import AreaDraft, Draft, draft_study

from tests.catalogue.handmade import add_tie, area, hump, isolate, supply_mw, unit_document

BLOCKS_MW = (20, 40, 80, 160)  # every multiple of 20 up to 300 is the sum of exactly one subset


def exact_tie(settings: Settings) -> Draft:
    """At its peak the pocket needs every unit flat out, and its tie full."""
    draft, host, pocket = _with_pocket(settings)
    rise = hump(settings.periods)
    draft.areas[pocket] = area(
        settings.periods,
        (unit_document(60, 150, 12 * settings.money_scale), 100 + 50 * rise),
        (unit_document(10, 50, 300 * settings.money_scale), 10 + 40 * rise),
    )
    add_tie(draft, host, pocket, 120, 120 * rise)
    return draft


def exact_ramp(settings: Settings) -> Draft:
    """To meet a spike in demand, the tie must ramp as fast as it can from period 0 on.

    The pocket's own unit is cheaper than any import, so prices point the other way.
    """
    draft, host, pocket = _with_pocket(settings)
    middle = settings.periods // 2
    ramp = round(150 / (middle + 1), 2)
    flow = ramp * (middle + 1 - np.abs(np.arange(settings.periods, dtype=float) - middle))
    own = 200 - flow
    own[middle] = 300
    cheap = unit_document(10, 300, 2 * settings.money_scale)
    draft.areas[pocket] = area(settings.periods, (cheap, own))
    tie = add_tie(draft, host, pocket, 400, flow)
    tie.kind, tie.ramp_mw, tie.flow_t0_mw = "hvdc", ramp, 0
    return draft


def forced_export(settings: Settings) -> Draft:
    """In its valley the minimum of the pocket's dear must-run unit fills the tie."""
    draft, host, pocket = _with_pocket(settings)
    unit = unit_document(200, 300, 150 * settings.money_scale, must_run=1)
    draft.areas[pocket] = area(settings.periods, (unit, np.full(settings.periods, 200.0)))
    add_tie(draft, pocket, host, 120, 120 * hump(settings.periods))
    return draft


def unique_commitment(settings: Settings) -> Draft:
    """The pocket's units run at one output each, and its tie is narrower than the smallest."""
    draft, host, pocket = _with_pocket(settings)
    draft.areas[pocket] = _blocks(settings, (0, 1, 2, 3), slack_mw=0)
    flow = settings.random("pocket flow").integers(-5, 6, settings.periods).astype(float)
    add_tie(draft, host, pocket, 5, flow)
    return draft


def joint_commitment(settings: Settings) -> Draft:
    """Two pockets are tied only to each other. Each alone has many commitments; both have one."""
    draft = draft_study(replace(settings, areas=max(settings.areas, 2)))
    *_, one, other = draft.areas
    isolate(draft, one, other)
    draft.areas[one] = _blocks(settings, (0, 2), slack_mw=2)
    draft.areas[other] = _blocks(settings, (1, 3), slack_mw=2)
    supplies = [supply_mw(draft, name) for name in (one, other)]
    add_tie(draft, one, other, 150, (supplies[0] - supplies[1]) / 2)  # equal demands
    return draft


def _with_pocket(settings: Settings) -> tuple[Draft, str, str]:
    draft = draft_study(replace(settings, areas=max(settings.areas, 2)))
    pocket = list(draft.areas)[-1]
    return draft, isolate(draft, pocket), pocket


def _blocks(settings: Settings, which: tuple[int, ...], slack_mw: float) -> AreaDraft:
    """Some of the blocks, running as the binary digits of a random total."""
    totals = settings.random("blocks").integers(3, 14, settings.periods)
    prices = settings.random("block prices").uniform(20, 90, len(BLOCKS_MW)).round()
    runs = []
    for digit in which:
        mw, price = BLOCKS_MW[digit], prices[digit] * settings.money_scale
        unit = unit_document(mw - slack_mw, mw + slack_mw, price)
        runs.append((unit, (totals >> digit & 1) * float(mw)))
    return area(settings.periods, *runs)
