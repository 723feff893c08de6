"""What a well-formed file must not leave to guesswork, if anything is to be planned with it.

The file of a stored version is not held to these rules, so that the version can still be read.
"""

from tieline.study.errors import FieldError
from tieline.study.network import Network

CURVE_TOLERANCE_MW = 0.01


def check_curve(unit: str, first_mw: float, minimum_mw: float) -> None:
    """Nothing says what an output below the curve's first point costs."""
    if first_mw - minimum_mw > CURVE_TOLERANCE_MW + 1e-9:
        reason = (
            f"begins at {first_mw:.10g} MW, above power_output_minimum: "
            f"add a point for {minimum_mw:.10g} MW"
        )
        raise FieldError(reason, "thermal_generators", unit, "piecewise_production")


def check_zero_limits(network: Network) -> None:
    """A line without flow holds its two buses at one angle, which blocks the rest of its loop."""
    for name, line in network.lines.items():
        if (is_zero := line.limit_mw == 0).any() and network.is_on_a_loop(name):
            reason = (
                f"is 0 in period {is_zero.argmax()}, which does not disconnect the line but blocks "
                "the others on its loop: if it is out of service, remove it from `lines` (with "
                "null in a patch), and put it back when it returns"
            )
            raise FieldError(reason, "network", "lines", name, "limit_mw")
