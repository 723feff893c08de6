"""How to switch off each heuristic of the method, by changing its settings.

A setting is named by its path in `Settings` of internal/method, or as `search.` and a field of
`SearchSettings`. journal/ablation.md has what each switch costs.
"""

import json
from collections.abc import Iterable
from dataclasses import replace
from typing import Any

from tieline.area.engines.search_settings import SearchSettings

NEVER = 10**6
ABLATIONS: dict[str, dict[str, Any]] = {
    "over-relaxation": {"Price.Step": 0.5},
    "plain-steps": {"Price.OverRelaxedTests": NEVER},
    "secants": {"Penalty.Trust": 0},
    "fading": {"Penalty.FadingAnswers": NEVER},
    "stuck-stiffening": {"Penalty.StuckShare": NEVER},
    "patient-rounds": {"Price.PatientRounds": NEVER},
    "halving": {"Price.Softening": 1},
    "zones": {"Price.ZoneSpreads": [0]},
    "repricing": {"Fix.CalmTolerance": NEVER, "Fix.ClashTolerance": NEVER},
    "turns": {"Fix.ClashTolerance": NEVER},
    "soft-rungs": {"Fix.Stiffness": 1},
    "rung-stiffening": {"Fix.RungStiffening": 1},
    "polishing": {"Fix.PolishRounds": 0},
    "tempering": {"Fix.TemperedPrices": NEVER},
    "own-price-premium": {"Confirm.OwnPriceShare": 0},
    "negligible-premium": {"Confirm.NegligibleShare": 0},
    "tilt": {"Confirm.Tilt": 0},
    "jumps": {"Confirm.RoundsBeforeJumps": NEVER},
    "growing-margins": {"Confirm.MarginPeriods": [2]},
    "further-attempts": {"Improve.MostFailures": 0},
    "windows": {"Improve.ShortestWindow": 1},
    "reversals": {"Improve.ReverseShare": 0},
    "cutoff": {"Improve.Cutoff": NEVER},
    "kept-stiffness": {"Improve.KeptStiffness": 1},
    "side-attempts": {"Improve.SideAttempts": 0},
    "proofs": {"Proof.MostRows": 0},
    "confined-multipliers": {"Proof.FirstRadius": NEVER},
    "early-proofs": {"Proof.PricingCalls": NEVER, "Proof.HurriedCalls": NEVER},
    "sweeps": {"Sweep.MostRows": 0},
    "scouting": {"Scout.InARow": 0},
    "swinging-plans": {"IntegerOnly.SwingingCalls": NEVER},
    "offers": {"Offers.MostAreas": 0},
    "joint-turns": {"Offers.Share": 0},
    "early-end": {"Offers.FailuresAnArea": NEVER},
    "keeping": {"Warm.WorthwhileSaving": -1},
    "trial-premium": {"Warm.TrialPremium": NEVER},
    "holding": {"Warm.HoldingShare": -NEVER},
    "weight-range": {"Warm.WeightRange": NEVER},
    "late-quotes": {"SlowAreas.LagFactor": NEVER},
    "first-softening": {"SlowAreas.FirstSoftening": 1},
    "rest-share": {"SlowAreas.RestShare": 0},
    "slow-premium": {"SlowAreas.Premium": 1},
    "held-flows": {"SlowAreas.HeldRounds": 0},
    "many-ties": {"SlowAreas.ManyTies": NEVER},
    "folded-weights": {"IntegerOnly.NetShare": 0},
    "engine-growth": {"IntegerOnly.Growth": 0},
    "blind-stiffness": {"IntegerOnly.BlindStiffness": 1},
    "engine-rest": {"IntegerOnly.RestShare": 0},
    "engine-leniency": {"IntegerOnly.StrictCalls": NEVER},
    "ridges": {"Kirchhoff.FlatShare": 1},
    "row-firmness": {"Kirchhoff.StuckGrowth": 1},
    "straining": {"Kirchhoff.StrainingFirmness": NEVER},
    "proving-split": {"Kirchhoff.ProvingSplit": 1},
    "network-stiffness": {"Kirchhoff.FixStiffness": 1},
    "network-tempering": {"Kirchhoff.TemperedPrices": 4},
    "longer-settling": {"Firm.MostRounds": 0},
    "market-premium": {"Kirchhoff.PremiumShare": 1},
    "size-classes": {"search.class_share": -1},
    "rounding-up": {"search.least_rounded_up": 0.5},
    "window-search": {"search.good_dive_share": NEVER, "search.window_solves": 0},
    "impatient-dives": {"search.patient_work": NEVER**2},
    "following-prices": {"search.regret_steps": 0},
    "line-margins": {"search.line_margin_mw": 0},
    "hopeless-prices": {"search.hopeless_mw": NEVER},
    "patient-tries": {"search.patient_tries": 0},
    "ramp-premium": {"search.ramp_premium": 0},
}


def settings_without(names: Iterable[str]) -> tuple[dict[str, Any], SearchSettings]:
    """Return the coordinator's changed settings, and an area's. In place of an ablation's name,
    `PATH=JSON` changes one setting."""
    method: dict[str, Any] = {}
    search = SearchSettings()
    for name in names:
        path, equals, text = name.partition("=")
        changes = {path: json.loads(text)} if equals else ABLATIONS[name]
        for path, value in changes.items():
            group, field = path.split(".")
            if group == "search":
                search = replace(search, **{field: value})
            else:
                method.setdefault(group, {})[field] = value
    return method, search
