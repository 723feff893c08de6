"""grid.json: the public part of a study."""

import re
from collections.abc import Callable
from datetime import datetime
from itertools import product
from typing import Annotated, Any, Literal, Self

import numpy as np
from pydantic import Field, PrivateAttr, model_validator

from tieline.common.arrays import Floats, Ints
from tieline.common.known_fields import dotted, mistaken_removals, suggestion
from tieline.study import shared_limit
from tieline.study.documents import Source, check_removals, merge_patch, parse
from tieline.study.errors import FieldError, InputError
from tieline.study.fields import (
    MOST_PERIODS,
    AmountSeries,
    Count,
    FileName,
    Model,
    Name,
    Number,
    Positive,
    Series,
    Time,
    forbid,
    read_series,
)
from tieline.study.network import SMALLEST_REACTANCE
from tieline.study.shared_limit import Limit
from tieline.study.timeline import Timeline
from tieline.study.times import DAY_MS, unix_ms
from tieline.study.usual_values import (
    STAMP,
    Note,
    Path,
    at,
    notes_of,
    periods_text,
    put,
    usual_values,
)
from tieline.v1 import border_pb2, coordinator_pb2

_SERIES = ("limit_mw", "reverse_limit_mw", "ramp_mw", "emergency_limit_mw", "shift_degrees")


def _lists_in(tie: object) -> tuple[str, ...]:
    fields = tie if isinstance(tie, dict) else {}
    return tuple(field for field in _SERIES if isinstance(fields.get(field), list))


def _listed(series: Floats | None) -> list[float]:
    return [] if series is None else list(series.tolist())


# A version with more could not be stored in one write.
MOST_TIE_PERIODS = 160_000
MOST_AREAS = MOST_TIES = 1000  # as the coordinator has them
# These bound what a run holds and works through.
MOST_LIMITS, MOST_WEIGHTS, MOST_LIMIT_TIE_PERIODS = 2000, 50_000, 20_000_000


class Tie(Model):
    """A tie-line. Its flow is positive from `from_area` to `to_area`."""

    from_area: str = Field(alias="from")
    to_area: str = Field(alias="to")
    kind: Literal["ac", "hvdc"] = "ac"
    limit_mw: Series
    reverse_limit_mw: Series
    ramp_mw: AmountSeries | None = None
    flow_t0_mw: Number | None = None
    # A reactance keeps the tie's physical flow within 5 MW of its schedule. Without reactances,
    # every schedule in earlier trials on seven public systems overloaded some line, by up to 87%.
    # It is off because both ends must consent with `share_market_flows`, and an area with two such
    # ties cannot be held. Give it for AC ties that form loops, if the schedule must hold for the
    # physical flows. See journal/loop-law.md.
    reactance: Number | None = None  # with one, the flow obeys Kirchhoff's laws
    loss_factor: Annotated[Number, Field(ge=0, le=0.2)] = 0.0
    emergency_limit_mw: AmountSeries | None = None  # after a contingency; by default its limits
    shift_degrees: Series | None = None

    _states_reverse_limit: bool = PrivateAttr(default=True)
    _lists: tuple[str, ...] = PrivateAttr(default=())

    @model_validator(mode="wrap")
    @classmethod
    def _default_to_symmetric_limits(cls, tie: Any, validate: Callable[[Any], Self]) -> Self:
        if not isinstance(tie, dict) or "limit_mw" not in tie:
            return validate(tie)
        read = validate({"reverse_limit_mw": tie["limit_mw"]} | tie)
        read._states_reverse_limit, read._lists = "reverse_limit_mw" in tie, _lists_in(tie)
        return read

    @property
    def lists(self) -> tuple[str, ...]:
        """The series that are given as lists. These end, whereas a single number always holds."""
        return self._lists

    @property
    def states_reverse_limit(self) -> bool:
        """Whether a patch of `limit_mw` alone leaves the other direction as it is."""
        return self._states_reverse_limit

    @model_validator(mode="after")
    def _check(self) -> Self:
        if self.from_area == self.to_area:
            raise FieldError("is the same area as `from`", "to")
        if self.reactance is not None and self.kind != "ac":
            raise FieldError("is only for AC ties", "reactance")
        if self.reactance is not None and abs(self.reactance) < SMALLEST_REACTANCE:
            raise FieldError("must not be zero", "reactance")
        if self.reactance is not None and self.loss_factor:
            raise FieldError("is only for ties without a reactance", "loss_factor")
        if self.reactance is None and self.shift_degrees is not None:
            raise FieldError("is only for ties with a reactance", "shift_degrees")
        # One limit may be negative: it forces a flow the other way.
        empty = self.limit_mw < -self.reverse_limit_mw
        forbid(empty, "and reverse_limit_mw leave no possible flow", "limit_mw")
        return self

    def message(self, name: str, base_mva: float | None = None) -> border_pb2.Tie:
        return border_pb2.Tie(
            name=name,
            from_area=self.from_area,
            to_area=self.to_area,
            kind=border_pb2.Tie.KIND_HVDC if self.kind == "hvdc" else border_pb2.Tie.KIND_AC,
            limit_mw=self.limit_mw.tolist(),
            reverse_limit_mw=self.reverse_limit_mw.tolist(),
            ramp_mw=_listed(self.ramp_mw),
            flow_t0_mw=self.flow_t0_mw,
            reactance=self.reactance,
            loss_factor=self.loss_factor,
            emergency_limit_mw=_listed(self.emergency_limit_mw),
            shift_degrees=_listed(self.shift_degrees),
            base_mva=base_mva or 0,
        )

    def patch_message(self, name: str, change: dict[str, Any]) -> coordinator_pb2.TiePatch:
        """Of this tie's values, only those that `change` set. It names those that it removed."""
        patch = coordinator_pb2.TiePatch(tie=self.message(name))
        for field, declared in Tie.model_fields.items():
            key = declared.alias or field
            if key in change:
                patch.fields.append(field)
            if change.get(key) is None:
                patch.tie.ClearField(field)  # type: ignore[arg-type]
            elif isinstance(change[key], list):  # in its own length
                getattr(patch.tie, field)[:] = read_series(change[key], len(change[key]))
        return patch


class Frame(Model):
    """The fields of grid.json that no scenario may change."""

    periods: Annotated[Count, Field(ge=1, le=MOST_PERIODS)]
    period_minutes: Annotated[Number, Field(gt=0)] = 60.0
    areas: list[FileName] = Field(min_length=1)
    # A start allows a timetable and a rolling horizon, and has a run keep the hours that have
    # begun. The gain was not measured. It is off because a study need not belong to any date. Set
    # it for daily operation. See journal/timetable.md and journal/outages.md.
    start: Time | None = None
    gate_closure_minutes: Annotated[Number, Field(ge=0, le=7 * 24 * 60)] = 0.0

    @property
    def period_ms(self) -> int:
        return min(round(self.period_minutes * 60_000), 2**63 - 1)


class GridFile(Frame):
    """The areas, and the ties between them."""

    ties: dict[Name, Tie]
    base_mva: Positive | None = None  # on which the ties' reactances are per unit
    limits: dict[Name, Limit] = Field(default_factory=dict)
    _longer_ties: dict[str, Tie] = PrivateAttr(default_factory=dict)
    _longer_limits: dict[str, Limit] = PrivateAttr(default_factory=dict)
    # By tie and field: what holds wherever a list has no number. See usual_values.py.
    _usual: dict[tuple[str, str], float] = PrivateAttr(default_factory=dict)
    # The coordinator keeps these for `import-network`.
    _notes: dict[Path, Note] = PrivateAttr(default_factory=dict)
    _import_stamp: int = PrivateAttr(default=0)

    @model_validator(mode="after")
    def _check(self) -> Self:
        if len(self.areas) > MOST_AREAS:
            raise FieldError(f"must be at most {MOST_AREAS}, not {len(self.areas)}", "areas")
        for index, area in enumerate(self.areas):
            if area in self.areas[:index]:
                raise FieldError(f"{area!r} appears twice", "areas", index)
        for name, tie in self.ties.items():
            if tie.shift_degrees is not None and self.base_mva is None:
                raise FieldError(f"is needed, because tie {name!r} has shift_degrees", "base_mva")
            for end, area in (("from", tie.from_area), ("to", tie.to_area)):
                if area not in self.areas:
                    raise FieldError(f"{area!r} is not one of the grid's areas", "ties", name, end)
        if len(self.ties) > MOST_TIES:
            raise FieldError(f"must be at most {MOST_TIES}, not {len(self.ties)}", "ties")
        if (count := len(self.ties) * self.periods) > MOST_TIE_PERIODS:
            reason = f"their number times the periods must be at most {MOST_TIE_PERIODS}"
            raise FieldError(f"{reason}, not {count}", "ties")
        if self.start and (not self.period_ms or unix_ms(self.start) % self.period_ms):
            raise FieldError("must be a whole number of periods after midnight UTC", "start")
        if self.gate_closure_minutes > (most := (self.periods - 1) * self.period_minutes):
            reason = f"must be at most {most:g}, which leaves the horizon one period to plan"
            raise FieldError(reason, "gate_closure_minutes")
        self._check_limits()
        return self

    def _check_limits(self) -> None:
        for name, limit in self.limits.items():
            for kind, known, noun in (
                ("ties", self.ties, "ties"),
                ("net_exports", self.areas, "areas"),
            ):
                for key in sorted(getattr(limit, kind).keys() - known):
                    reason = f"is not one of the grid's {noun}{suggestion(key, known)}"
                    raise FieldError(reason, "limits", name, kind, key)
        limits, tie_periods = len(self.limits), len(self.ties) * self.periods
        weights = sum(len(limit.ties) + len(limit.net_exports) for limit in self.limits.values())
        listed = sum(len(each) for limit in self.limits.values() for each in limit.lists().values())
        # The coordinator counts the bytes of a version exactly. This allows a little less.
        room = (15 << 20) - 81 * tie_periods - limits * (16 * self.periods + 700) - 60 * weights
        for what, count, most in (
            ("their number", limits, MOST_LIMITS),
            ("their number of weights", weights, MOST_WEIGHTS),
            (
                "their number times the ties and the periods",
                limits * tie_periods,
                MOST_LIMIT_TIE_PERIODS,
            ),
            ("the length of their lists together", listed, max(room // 8, 0)),
        ):
            if count > most:
                raise FieldError(f"{what} must be at most {most}, not {count}", "limits")

    def limit_weights(self, name: str) -> dict[str, Floats]:
        """A limit's weight on the flow of each tie that it weighs on, in every period."""
        limit, none = self.limits[name], np.zeros(self.periods)
        weights = {
            key: none
            + limit.ties.get(key, 0)
            + (limit.net_exports.get(tie.from_area, 0) - limit.net_exports.get(tie.to_area, 0))
            for key, tie in self.ties.items()
        }
        return {key: each for key, each in weights.items() if each.any()}

    def lists(self) -> list[coordinator_pb2.TieSeries]:
        """The series that the file gives as lists."""
        return [
            coordinator_pb2.TieSeries(tie=name, field=field, usual=self._usual.get((name, field)))
            for name in sorted(self.ties)
            for field in self.ties[name].lists
        ] + [
            coordinator_pb2.TieSeries(limit=name, field=field)
            for name in sorted(self.limits)
            for field in self._stated_limits[name].lists()
        ]

    def _numbers(self, listed: coordinator_pb2.TieSeries) -> Floats:
        if listed.limit:
            return self._stated_limits[listed.limit].lists()[listed.field]
        return np.asarray(getattr(self.ties[listed.tie], listed.field))

    @property
    def series_periods(self) -> int:
        """The length of the file's lists, which may go on beyond a horizon that has a start."""
        return next((len(tie.limit_mw) for tie in self._stated_ties.values()), self.periods)

    @property
    def _stated_ties(self) -> dict[str, Tie]:
        return self._longer_ties or self.ties

    @property
    def _stated_limits(self) -> dict[str, Limit]:
        return self._longer_limits or self.limits

    def at(self, start: datetime | None, from_period: int = 0, day_ms: int = DAY_MS) -> Self:
        """The grid over a horizon, or InputError if it lacks a period from `from_period` on."""
        if start is None:
            return self.model_copy(update={"start": None})
        horizon = border_pb2.Brief(
            start_unix_ms=unix_ms(start),
            period_ms=self.period_ms,
            periods=self.periods,
            from_period=from_period,
            day_ms=day_ms,
        )
        timeline = Timeline.of(self.start, self.series_periods, horizon)
        for listed in self.lists() if (gap := timeline.gap()) else ():
            if not listed.HasField("usual") and (self.start or np.ptp(self._numbers(listed))):
                raise InputError("grid.json", path_of(listed), gap)
        periods, found = timeline.locate()
        grid = self._over(periods).model_copy(update={"start": start})
        for (name, field), usual in self._usual.items():
            tie = grid.ties[name]
            getattr(tie, field)[~found] = usual
            if field == "limit_mw" and not tie.states_reverse_limit:
                tie.reverse_limit_mw[~found] = usual
        return grid

    def with_first_horizon(self) -> Self:
        """The grid with one number a period. Its message still has the whole of each series."""
        if self.series_periods == self.periods:
            return self
        grid = self._over(np.arange(self.periods))
        grid._longer_ties, grid._longer_limits = self.ties, self.limits
        return grid

    def _over(self, periods: Ints) -> Self:
        ties = {
            name: tie.model_copy(
                update={key: mw[periods] for key, mw in tie if isinstance(mw, np.ndarray)}
            )
            for name, tie in self._stated_ties.items()
        }
        limits = {name: limit.over(periods) for name, limit in self._stated_limits.items()}
        grid = self.model_copy(update={"ties": ties, "limits": limits})
        grid._longer_ties, grid._longer_limits = {}, {}
        return grid

    def message(self) -> coordinator_pb2.Grid:
        grid = coordinator_pb2.Grid(
            periods=self.periods,
            period_minutes=self.period_minutes,
            gate_closure_minutes=self.gate_closure_minutes,
            areas=self.areas,
            ties=[self._stated_ties[n].message(n, self.base_mva) for n in sorted(self.ties)],
            limits=[self._stated_limits[name].message(name) for name in sorted(self.limits)],
            listed_series=[listed for listed in self.lists() if listed.tie],
            stated_reverse_limits=[n for n, tie in self.ties.items() if tie.states_reverse_limit],
            import_stamp=self._import_stamp,
        )
        for listed in grid.listed_series:
            note = self._notes.get(("ties", listed.tie, listed.field))
            if note and note.value is not None:
                listed.usual, listed.implied = note.value, note.is_implied
                listed.unset_periods = periods_text(note.unset)
        if self.start:
            grid.start.FromDatetime(self.start)
        return grid

    def patch_message(self, patch: dict[str, Any]) -> coordinator_pb2.GridPatch:
        """The scenario's patch that made this grid, as the coordinator takes it."""
        message = coordinator_pb2.GridPatch()
        changes = {name: {} for name in self.ties if "base_mva" in patch} | patch.get("ties", {})
        for name, change in changes.items():
            if change is None:
                message.ties.add(tie=border_pb2.Tie(name=name), remove=True)
            elif name in self.ties:
                message.ties.append(self._stated_ties[name].patch_message(name, change))
                if (
                    self.base_mva or "base_mva" in patch
                ):  # Each tie carries it, and this may be new.
                    message.ties[-1].tie.base_mva = self.base_mva or 0
                    message.ties[-1].fields.append("base_mva")
                for field in _lists_in(change):
                    message.listed_series.add(tie=name, field=field)
        limits = patch.get("limits", {})
        message.remove_limits = limits is None
        message.limits.extend(shared_limit.patch_message(*each) for each in (limits or {}).items())
        if patch.get("start") and self.start:
            message.start.FromDatetime(self.start)
        return message

    def ties_of(self, area: str) -> list[border_pb2.Tie]:
        """The ties that end in an area, sorted by name."""
        own = [name for name, tie in self.ties.items() if area in (tie.from_area, tie.to_area)]
        return [self.ties[name].message(name, self.base_mva) for name in sorted(own)]

    def check_period(self, from_period: int) -> None:
        """Raise InputError unless a run can start at this period."""
        if not 0 <= from_period < self.periods:
            reason = f"from_period {from_period} is outside 0 to {self.periods - 1}"
            raise InputError("grid.json", "periods", reason)


def path_of(series: coordinator_pb2.TieSeries) -> str:
    """A series as errors name it."""
    owner = f"limits.{series.limit}" if series.limit else f"ties.{series.tie}"
    return f"{owner}.{series.field}"


def _list_lengths(document: dict[str, Any]) -> list[tuple[Path, int]]:
    ties = document["ties"] if isinstance(document.get("ties"), dict) else {}
    lists: list[tuple[Path, int]] = [
        (("ties", name, key), len(tie[key])) for name, tie in ties.items() for key in _lists_in(tie)
    ]
    return [*lists, *shared_limit.lists_in(document.get("limits"), "limits")]


def _evened(document: dict[str, Any], periods: int) -> dict[str, Any]:
    """A scenario's lists need not end with the grid's. It can run as far as all reach."""
    lengths = {path: count for path, count in _list_lengths(document) if count >= periods}
    usual = usual_values(document)
    ending = [count for path, count in lengths.items() if path not in usual]
    length, even = min(ending, default=max(lengths.values(), default=periods)), dict[str, Any]()
    for path in lengths:
        put(even, path, (at(document, path) + [usual.get(path)] * length)[:length])
    return dict(merge_patch(document, even))


def _dated_length(document: dict[str, Any], periods: int) -> int:
    """The length of a dated file's first list, which all its others must have too."""
    lists = _list_lengths(document)
    if not lists or lists[0][1] < periods:
        return periods
    first, length = lists[0]
    for path, count in lists:
        if periods <= count != length:
            reason = f"has {count} numbers, but {dotted(first)} has {length}"
            raise FieldError(f"{reason}: give all lists one length", *path)
    return length


def parse_grid(source: Source, patch: Source | None = None) -> GridFile:
    """Read grid.json, with a scenario's public patch if there is one."""

    def read_frame(document: dict[str, Any]) -> Frame:
        GridFile.check_known(document)
        return Frame.model_validate(document)

    frame = parse(read_frame, source)

    def validate(document: dict[str, Any]) -> GridFile:
        for field, value in read_frame(document):
            if value != getattr(frame, field):
                raise FieldError("cannot be changed by a scenario", field)
        even = _evened(document, frame.periods) if patch and frame.start else document
        periods = _dated_length(even, frame.periods) if frame.start else frame.periods
        grid = GridFile.model_validate(even, context={"periods": periods})
        for path, note in notes_of(document).items():
            if len(path) == 3 and path[0] == "ties" and isinstance(note.value, int | float):
                grid._notes[path] = note
                if frame.start:
                    grid._usual[path[1], path[2]] = note.value
        if re.fullmatch("[0-9a-f]{16}", stamp := str(document.get(STAMP))):
            grid._import_stamp = int(stamp, 16)
        return grid.with_first_horizon()

    grid = parse(validate, source, patch)
    if patch:
        check_removals(GridFile, source, patch)
        _check_removed_weights(source, patch)
    return grid


def _check_removed_weights(source: Source, patch: Source) -> None:
    if b"null" not in patch.content or not (changes := patch.decode().get("limits")):
        return
    limits = source.decode().get("limits", {})
    for name, kind in product(changes, shared_limit.KINDS):
        old, new = limits.get(name, {}).get(kind), (changes[name] or {}).get(kind)
        for fault in mistaken_removals(None, old, new, ("limits", name, kind)):
            raise InputError(patch.name, dotted(fault.path), fault.reason)
