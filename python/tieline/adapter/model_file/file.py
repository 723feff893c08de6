"""The area's file beside a model, with what it states of the model's variables."""

from typing import Annotated, Final

from pydantic import BeforeValidator, Field, PlainValidator

from tieline.study.errors import FieldError
from tieline.study.fields import Amount, Count, Model, Number, Positive, Time

AS_STATED: Final = "as_stated"  # The model's own value holds.
ZERO: Final = "zero"


class Store(Model):
    """Inflows are in the level's unit."""

    mwh: Positive | None = None  # that a unit of the level gives at its best outlet; 1 by default
    at: str | None = Field(default=None, pattern="^(end|beginning)$")  # of its period
    # Where a balance has a number for the level before or after it: the rest of its constant.
    first_inflow: Number | None = None
    last_inflow: Number | None = None


class Moves(Model):
    """How far a series can move in each period for which there was no plan."""

    moves_by: Amount
    falls_by: Amount | None = None  # if that differs
    rests: Count = 0  # Once it has come to zero, it stays there for so many periods.


STAYS: Final = Moves(moves_by=0)
InAGap = Moves | str


def _in_a_gap(value: object) -> InAGap:
    if isinstance(value, dict):
        return Moves.from_document(value)
    if value not in ("stays", ZERO, AS_STATED):
        raise FieldError('must be "stays", "zero", "as_stated" or {"moves_by": NUMBER}')
    return STAYS if value == "stays" else str(value)


class Carry(Model):
    """For a variable before the first period, or else for a whole series."""

    source: str | None = Field(default=None, alias="from")
    lag: int | None = Field(default=None, ge=1)
    in_a_gap: Annotated[InAGap, PlainValidator(_in_a_gap)] | None = None

    @property
    def is_as_stated(self) -> bool:
        return self.source is None and self.in_a_gap is None


def _spelt_out(value: object) -> object:
    if value == {}:
        raise FieldError(f'must have "from", or be "{AS_STATED}"')
    return {} if value == AS_STATED else {"from": value} if isinstance(value, str) else value


def _by_name(stores: object) -> object:
    return {str(name): {} for name in stores} if isinstance(stores, list) else stores


class ModelFile(Model):
    """The area's file, once `read_area_source` has packed the model into it."""

    solver: str
    start: Time | None = None
    # Both consents are off as in study/area_file.py, which has the gains, reasons and journal
    # entries. Only the built-in solver makes offers, so `share_offers` gains nothing here.
    share_market_flows: bool = False
    share_offers: bool = False
    standing_vote: bool = False  # as in study/area_file.py
    # Lets an engine that states no network have several ties with a reactance. The gain was not
    # measured. It is off because Tieline cannot see the model's buses, and a false claim would give
    # wrong physical flows. Turn it on if all the ties meet at one bus. journal/loop-law.md gives
    # the reason under "What is left", and docs/solvers.md describes the field.
    single_bus: bool = False
    model_file: str
    packed_model: str
    exports: dict[str, str]  # by tie, the name of its series
    typical_price: Positive
    shedding: dict[str, Positive] | None = None  # see study/statements.py
    stores: Annotated[dict[str, Store] | None, BeforeValidator(_by_name)] = None
    first_inflows: dict[str, Number] = Field(default_factory=dict)  # for `stores` that are a list
    carried: dict[str, Annotated[Carry, BeforeValidator(_spelt_out)]] | None = None
    totals: dict[str, str] | None = None  # by variable, the row that adds it up
    # By default the last number that stands alone in a name, as in x_3, x(a1_3), x[3,a1] or x_a_3_.
    period_pattern: str = r"^.*[_(\[,.](\d+)(?=[_)\],]|$)"
    # Each search for whole numbers ends at this proven relative gap, or after this time.
    mip_gap: Amount = 1e-4
    time_limit_s: Positive = 10
