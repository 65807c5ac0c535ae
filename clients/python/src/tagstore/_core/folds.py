"""Cached states. A rule gets what the plain loop would give it: a new initial state with all events folded."""

import asyncio
import json
import logging
import sys
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from .codec import Fields, build_item, decode_event, encode_query
from .errors import wrap_rule_error
from .model import ERASURE_TYPE, QueryItem, SequencedEvent
from .reads import DEFAULT_PAGE_SIZE, read_whole_appends
from .session import Session
from .state_size import Measurement, StateMeter

StateT = TypeVar("StateT")

_PRIMITIVE_TYPES = frozenset((type(None), bool, int, float, str, bytes))
_SLOW_REFOLD_EVENT_COUNT = 1000
_MAX_UNREPORTED_BYTES = 1024
# An event is assumed to add this much to a state, beside the length of its data.
_EVENT_OVERHEAD_BYTES = 256


def is_tombstone(fields: Fields) -> bool:
    return bool(fields["type"] == ERASURE_TYPE and fields.get("quantity") == 0 and not fields.get("ordinary"))


class Fold(Generic[StateT]):
    """Reduces the events with one of `types`, or of any type without them, to a state.

    `initial_state` is a function or a primitive. `evolve` may change its state. Any state but a primitive reaches
    a rule as a copy from `clone`, or else is folded anew. `trusts_decide` declares that no rule changes it.
    """

    def __init__(
        self,
        *,
        types: Sequence[str] = (),
        initial_state: Callable[[], StateT] | StateT,
        evolve: Callable[[StateT, SequencedEvent], StateT],
        clone: Callable[[StateT], StateT] | None = None,
        trusts_decide: bool = False,
    ) -> None:
        if isinstance(types, str):
            raise TypeError(f"types is the str {types!r}; expected a list")
        if not callable(initial_state) and type(initial_state) not in _PRIMITIVE_TYPES:
            raise TypeError(
                f"initial_state has the type {type(initial_state).__name__}; expected a function that returns a new "
                "state, or None, bool, int, float, str or bytes"
            )
        self.types = tuple(types)
        self.initial_state = initial_state
        self.evolve = evolve
        self.clone = clone
        self.trusts_decide = trusts_decide
        self._has_logged_refold = False
        self._meter: StateMeter | None = None

    def select(self, *tags: str) -> "FoldItem":
        """Returns the item of the fold's events that have all of `tags`."""
        return FoldItem(self, build_item(self.types, tags))

    def _measure_state(self, state: Any) -> Measurement:
        if self._meter is None:
            self._meter = StateMeter(_create_state(self.initial_state), _create_state(self.initial_state))
        return self._meter.measure_state(state)

    def _log_slow_refold(self, event_count: int) -> None:
        if event_count >= _SLOW_REFOLD_EVENT_COUNT and not self._has_logged_refold:
            self._has_logged_refold = True
            message = "each decision folds %d events of the types %s anew; give the fold clone or trusts_decide"
            logging.getLogger("tagstore").warning(message, event_count, self.types)


@dataclass(frozen=True, slots=True)
class FoldItem:
    """A query item whose state is that of `fold`."""

    fold: Fold[Any]
    item: QueryItem


def _create_state(origin: Any) -> Any:
    return origin() if callable(origin) else origin


class CachedFold:
    """The state of an item at `position`. It has only committed events, so a failed append needs no undo."""

    def __init__(
        self, fold_item: FoldItem, report_bytes: Callable[["CachedFold", int], None] = lambda *_: None
    ) -> None:
        """`report_bytes` receives the size of the state and the cached events."""
        self._fold = fold_item.fold
        self._report_bytes = report_bytes
        self._reported_bytes = 0
        self.item = fold_item.item
        # The state is old if its position is lower.
        self.min_position = 0
        self.read_lock = asyncio.Lock()
        # Orders the client's own appends to the item, which would otherwise conflict with each other.
        self.write_lock = asyncio.Lock()
        # All events of the state were read after this position had committed.
        self._erased_through = 0
        # Two executions with the same version have seen the same events.
        self.version = 0
        self._reset_state()

    def _reset_state(self) -> None:
        self.position = 0
        self.version += 1
        self.is_outdated = True
        # The state is `_origin`, an initial state or the latest primitive one, with `_later_events` folded.
        self._origin: Any = self._fold.initial_state
        self._later_events: list[str] = []
        self._event_bytes = 0
        # The state had `_measured_bytes` before the latest events, which may have added `_estimated_bytes`.
        self._measured_bytes = self._estimated_bytes = 0
        self._measurement: Measurement | None = None
        # Has that state, unless it is empty. No rule can change it.
        self._current: list[Any] = []

    def has_reached(self, position: int) -> bool:
        return not self.is_outdated and self.position >= position

    async def read_events(self, session: Session, before: int = 0) -> None:
        """Advances the state to the head, or to `before` - 1. The caller excludes concurrent reads."""
        cluster_id = session.cluster.cluster_id
        query = encode_query([self.item], includes_erasures=True)
        is_cached = self.position > 0
        pages = read_whole_appends(session, query, self.position, before, cluster_id, DEFAULT_PAGE_SIZE)
        async for events, position in pages:
            if any(is_tombstone(fields) and fields["position"] > self._erased_through for fields in events):
                await pages.aclose()
                self._erased_through = (await session.execute_request("head", None))["position"]
                self._reset_state()
                return await self.read_events(session, before)
            try:
                for fields in events:
                    if not is_tombstone(fields):
                        self.apply_event(fields)
            except BaseException as cause:
                self._reset_state()
                if not isinstance(cause, Exception):
                    raise
                if is_cached:
                    # A later page may have the tombstone of an event in the cached state.
                    await pages.aclose()
                    return await self.read_events(session, before)
                raise wrap_rule_error(f"the fold of {self.item}", cause) from cause
            # A confirmed condition may have advanced the position meanwhile, but not past a matching event.
            self.position = max(self.position, position)
        self.is_outdated = False

    def apply_event(self, fields: Fields) -> None:
        fold = self._fold
        self.version += 1
        if not fold.clone and not fold.trusts_decide:
            self._later_events.append(json.dumps(fields))
            self._event_bytes += sys.getsizeof(self._later_events[-1])
        state = fold.evolve(self._get_current_state(), decode_event(fields))
        self._current = [state]
        if type(state) in _PRIMITIVE_TYPES:
            self._origin = state
            self._later_events.clear()
            self._event_bytes = self._estimated_bytes = 0
            self._measured_bytes, self._measurement = sys.getsizeof(state), None
        else:
            self._estimated_bytes += _EVENT_OVERHEAD_BYTES + len(str(fields.get("data", fields.get("dataBase64"))))
            # A traversal thus costs each event in proportion to its own size.
            if 2 * self._estimated_bytes > self._measured_bytes:
                self._measure_state(state)
        self._report_size()

    def _measure_state(self, state: Any) -> None:
        self._measurement = None
        self._measurement = self._fold._measure_state(state)
        self._measured_bytes, self._estimated_bytes = self._measurement.byte_count or 1, 0

    def _report_size(self) -> None:
        byte_count = self._event_bytes + self._measured_bytes + self._estimated_bytes
        if abs(byte_count - self._reported_bytes) > _MAX_UNREPORTED_BYTES:
            self._reported_bytes = byte_count
            self._report_bytes(self, byte_count)

    def _get_current_state(self) -> Any:
        if not self._current:
            self._current = [_create_state(self._origin)]
        return self._current[0]

    def build_rule_state(self) -> Any:
        """Returns the state for one execution of a rule."""
        fold, state = self._fold, self._get_current_state()
        if not self._measured_bytes and type(state) not in _PRIMITIVE_TYPES:
            self._measure_state(state)
            self._report_size()
        if fold.trusts_decide or type(state) in _PRIMITIVE_TYPES:
            return state
        if fold.clone:
            return fold.clone(state)
        fold._log_slow_refold(len(self._later_events))
        state = _create_state(self._origin)
        for text in self._later_events:
            state = fold.evolve(state, decode_event(json.loads(text)))
        return state
