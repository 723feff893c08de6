"""Every tuned number of an area's search for a unit commitment, with its reason.

The coordinator's numbers are in the Settings type of internal/method. journal/ablation.md shows
what is lost without each.
"""

from dataclasses import dataclass


@dataclass(frozen=True)
class SearchSettings:
    """A share is a share of the area's cost."""

    # An area pays almost anything before it accepts a shortfall, and misses any target first.
    shortfall_in_typical_prices: float = 3000
    shortfall_in_dearest_prices: float = 100
    shortfall_in_premiums: float = 10
    # It also uses up every shortage that its file has a price for.
    shortfall_in_relief_prices: float = 10
    # A neighbour's shedding price may be above all of those, and must not buy a shortfall here.
    shortfall_in_border_prices: float = 3

    # A smaller area dives faster by column generation than by a dispatch with moves.
    dispatched_unit_periods: int = 9600
    # A rounding that costs less than this is not worth trying the other way.
    negligible_share: float = 1e-5
    # The most that it may cost to round all units of about one size at once.
    class_share: float = 3e-4
    # A plan that is dearer than its rough dive foresaw is decided afresh in this share of the
    # periods, where its prices differ most, and in so many around them.
    mended_share: float = 0.05
    mended_margin_periods: int = 4
    # A rung that costs more than this is searched again from the start, for about so many solves.
    backtrack_share: float = 1.5e-3
    backtrack_solves: int = 30
    # So many roundings of a class are tried, each with what the earlier ones have shown.
    rounding_tries: int = 3
    # Where they all leave too little capacity, so much of a unit rounds up, and then any.
    least_rounded_up: float = 0.02
    # In a fleet of so many units, searching gains little and takes long.
    large_fleet_units: int = 200
    # The same holds in a network of so many buses.
    large_network_buses: int = 150
    # There a search frees only the units that the prices most ask to change: so many by their gain,
    # and as many by their gain for each MW. It ends after so many steps.
    regretful_units: int = 3
    regret_steps: int = 4
    # After a dive it takes more, since each pocket of the network may have got the wrong unit.
    last_regret_steps: int = 20
    # With market flows, such a network fixes and settles as if its lines' last MW cost so many
    # typical prices. That leaves room for the mismatch that remains, and for the physical flows.
    line_margin_mw: float = 0.2
    line_margin_prices: float = 30
    # It changes units while settling if it is so far off a target at this share of that price,
    # plus this multiple of the price to which pricing converged.
    hopeless_mw: float = 0.3
    hopeless_share: float = 0.3
    hopeless_factor: float = 3
    # A large area's call may do so much work, as its solver counts it, times the root of the
    # periods: about 0.4 s for 48. Beyond that, the two shares for a rounding double with each such
    # share of it, and at that multiple no search begins. Later tries and smaller areas have more.
    patient_work: float = 600_000
    doubling_work_share: float = 0.2
    last_search_at: float = 2
    shortfall_at: float = 6  # from this multiple it takes a rounding that leaves it short
    work_of_later_tries: float = 2
    work_of_smaller_areas: float = 2
    work_of_whole_plans: float = 8  # for the stand-in of an engine that only takes bids
    # So has a dive in a large network, whose pockets need their units decided one by one.
    work_of_large_networks: float = 10

    # Branch and bound goes on only while it could gain this much.
    search_gap_share: float = 2e-4
    # An area polishes for as many solves as its distance from its own relaxation is worth. Nearer
    # than the last share, it has nothing to gain.
    polish_solves: tuple[tuple[float, int], ...] = ((0.015, 80), (1.5e-3, 40))
    # The logarithm of a regret's size is blurred by this much when one is chosen to be reversed.
    reversal_spread: float = 1

    # The base version's unit commitment gives way only to one that is this much cheaper.
    worthwhile_change_share: float = 5e-5
    # Its plan no longer stands once the same units could give the same exports for this much less.
    outdated_share: float = 5e-4
    # While confirming, a market flow that is this near to its target is no reason to search.
    market_flow_miss_mw: float = 1
    # In so many first tries no market flow is, and nor are its exports if they are this near.
    network_miss_mw: float = 10
    patient_tries: int = 2

    # While confirming, a dive that ends this near to its relaxation needs no further search.
    good_dive_share: float = 1e-3
    # Otherwise each window of periods gets so many solves of branch and bound.
    window_solves: int = 40
    # A large area first switches single units, in at most so many steps.
    switching_steps: int = 8
    brief_steps: int = 4  # for a first bid, which is only one of many
    # HiGHS gets so long, and so many units. With 800 it has not begun to search when time is up.
    exact_search_s: float = 5
    exact_units: int = 150
    # It gets no large area in which those units and the buses, times the periods, exceed this.
    exact_size: int = 10_000
    # Up to so many units times periods, it decides an area afresh sooner than a dive does.
    tiny_size: int = 100
    # Up to so many units, periods, and units and stores times periods, it gives alternatives, each
    # within so long. A larger fleet or a longer day would need too many of them.
    alternatives_units: int = 6
    alternatives_periods: int = 24
    alternatives_size: int = 64
    alternative_search_s: float = 5
    # A longer day is searched a few periods at a time, so no more count in that size.
    proven_periods: int = 10

    # An area with so many units or buses makes no offers. An exact search would take too long, and
    # its supply curve is smooth enough for a penalty.
    offering_units: int = 100
    offering_buses: int = 100
    # HiGHS has so long to answer the other areas' bids, and stops at this share of the objective.
    bids_search_s: float = 1.5
    bids_gap_share: float = 3e-4

    # The bid step next to the target ends where the terms' price has moved by this share of the
    # usual price. It is that fine because agreement is decided there.
    first_step: float = 0.005
    # A MW that might break a tie's ramp costs so many usual prices more.
    ramp_premium: float = 5
    # With HiGHS as the built-in stand-in for such an engine, it stops at this gap.
    engine_gap_share: float = 5e-4


DEFAULT_SETTINGS = SearchSettings()
