"""The values of requests and responses."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

ResultT = TypeVar("ResultT")

# The type of a tombstone, which has the tags of an erased event, and its "position" and "type" as data.
ERASURE_TYPE = "tagstore:Erasure"


@dataclass(frozen=True, slots=True)
class Event:
    """An event to append. `data` is bytes, or anything that `json.dumps` accepts."""

    type: str
    tags: Sequence[str] = ()
    data: Any = None
    quantity: int = 1
    metadata: Mapping[str, str] | None = None


@dataclass(frozen=True, slots=True)
class SequencedEvent:
    """A committed event. `history_id` and `position` identify it in any cluster."""

    type: str
    tags: Sequence[str]
    data: Any
    quantity: int
    metadata: Mapping[str, str]
    position: int
    history_id: str
    timestamp: str
    # An erasure has removed `data` and `metadata`.
    erased: bool = False
    # The event has the type and quantity of a tombstone, but is none. Data formats 1 to 5 admitted that type.
    ordinary: bool = False


@dataclass(frozen=True, slots=True)
class QueryItem:
    """Matches the events that have one of `types`, if there are any, and all of `tags`."""

    types: Sequence[str] = ()
    tags: Sequence[str] = ()


@dataclass(frozen=True, slots=True)
class Condition:
    """Fails if an event after the position `after` of the history `cluster_id` matches an item."""

    fail_if_events_match: Sequence[QueryItem]
    after: int = 0
    cluster_id: str = ""
    # The erasure of a matching event fails it too.
    includes_erasures: bool = False


@dataclass(frozen=True, slots=True)
class Limit:
    """Bounds the total of the events that match `item` after `after`, including those of the append."""

    item: QueryItem
    min_count: int | None = None
    max_count: int | None = None
    min_quantity: int | None = None
    max_quantity: int | None = None
    after: int = 0
    cluster_id: str = ""


@dataclass(frozen=True, slots=True)
class Group:
    """Selects the events of one member of a subscriber group."""

    tag_prefix: str
    member_count: int
    member_index: int


@dataclass(frozen=True, slots=True)
class TotalValue:
    """The number of events, and the sum of their quantities."""

    count: int = 0
    quantity: int = 0

    def __add__(self, other: "TotalValue") -> "TotalValue":
        return TotalValue(self.count + other.count, self.quantity + other.quantity)

    def __sub__(self, other: "TotalValue") -> "TotalValue":
        return TotalValue(self.count - other.count, self.quantity - other.quantity)


@dataclass(frozen=True, slots=True)
class AppendResult:
    """The positions of a commit. `duplicate` is true if an earlier send with its key has made it."""

    first_position: int
    last_position: int
    duplicate: bool
    cluster_id: str


@dataclass(frozen=True, slots=True)
class Receipt:
    """What an idempotency key has committed."""

    first_position: int
    last_position: int
    result: Any
    command_hash: str | None
    # An erasure has removed `result` and `command_hash`.
    erased: bool = False
    # A restore, an import or a standby has copied the append with erased events, whose data no resend is compared with.
    erased_copy: bool = False


@dataclass(frozen=True, slots=True)
class EraseResult:
    """Counts the matching events through `position`: those that the call erases, and those erased before."""

    position: int
    event_count: int
    already_erased_count: int


@dataclass(frozen=True, slots=True)
class CheckResult:
    """The `position` at which all guards held, or 0 and the `receipt` of a key that has committed."""

    position: int
    receipt: Receipt | None
    cluster_id: str


@dataclass(frozen=True, slots=True)
class Page:
    """Events of a read. `position` is safe as the `after` of a condition on its query, and of the next read."""

    events: list[SequencedEvent]
    position: int
    cluster_id: str


@dataclass(frozen=True, slots=True)
class PositionRange:
    """The exclusive bounds of the events that had committed in a time range when it was searched."""

    after: int
    before: int
    cluster_id: str


@dataclass(frozen=True, slots=True)
class CountResult:
    """One total per item, at `position`."""

    totals: list[TotalValue]
    position: int
    cluster_id: str


@dataclass(frozen=True, slots=True)
class Update:
    """Whole appends of a subscription. Store `cursor` in the transaction of their effects."""

    events: list[SequencedEvent]
    position: int
    cursor: str
    caught_up: bool = False


@dataclass(frozen=True, slots=True)
class Decision(Generic[ResultT]):
    """What a rule returns. `result` is a JSON value. Without `events` it is a refusal."""

    result: ResultT
    events: Sequence[Event] = ()
    limits: Sequence[Limit] = ()


@dataclass(frozen=True, slots=True)
class Outcome(Generic[ResultT]):
    """The rule's result on the whole log through `decided_at`. `commit` is None for a refusal."""

    result: ResultT
    commit: AppendResult | None
    decided_at: int
    execution_count: int
