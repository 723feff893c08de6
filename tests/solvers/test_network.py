import numpy as np
import pytest
from tieline.solvers.builder import Builder
from tieline.solvers.network import add_network
from tieline.solvers.problem import Line
from tieline.solvers.program import Program

BUSES = 120


@pytest.mark.parametrize("seed", range(5))
def test_the_largest_transfer_is_the_one_that_voltage_angles_give(seed: int) -> None:
    random = np.random.default_rng(seed)
    pairs = [(bus, random.integers(bus)) for bus in range(1, BUSES)]
    pairs += [tuple(random.choice(BUSES, 2, replace=False)) for _ in range(70)]
    ends = random.permuted(np.array(pairs + pairs[:10]), axis=1)  # ten are doubled
    reactances = 10 ** random.uniform(-3, 0, len(ends))
    limits_mw = random.uniform(50, 500, (len(ends), 1))
    injections = random.normal(size=BUSES)
    injections -= injections.mean()

    incidence = np.eye(BUSES)[ends[:, 0]] - np.eye(BUSES)[ends[:, 1]]
    flow_per_angle = incidence / reactances[:, None]
    flows = flow_per_angle @ np.linalg.pinv(incidence.T @ flow_per_angle) @ injections
    largest = 1 / (abs(flows) / limits_mw[:, 0]).max()

    builder = Builder()
    balances, transfer = builder.rows((BUSES, 1), 0, 0), builder.variables(1, cost=-1)
    builder.add(balances, transfer, injections[:, None])
    lines = [Line(a, b, reactances[i], limits_mw[i]) for i, (a, b) in enumerate(ends)]
    add_network(builder, lines, balances)
    assert Program(builder, money_unit=1).solve().values[transfer] == pytest.approx(largest)
