"""The Python client of tagstore. docs/clients.md is its manual."""

from ._async_client import AsyncClient
from ._core.errors import ErrorCode, TagstoreError
from ._core.folds import Fold, FoldItem
from ._core.model import (
    ERASURE_TYPE,
    AppendResult,
    CheckResult,
    Condition,
    CountResult,
    Decision,
    EraseResult,
    Event,
    Group,
    Limit,
    Outcome,
    Page,
    PositionRange,
    QueryItem,
    Receipt,
    SequencedEvent,
    TotalValue,
    Update,
)
from ._core.rules import Decider
from ._core.totals import ComparedTotal, Total, TotalItem
from ._sync_client import Client

__all__ = [
    "ERASURE_TYPE",
    "AppendResult",
    "AsyncClient",
    "CheckResult",
    "Client",
    "ComparedTotal",
    "Condition",
    "CountResult",
    "Decider",
    "Decision",
    "EraseResult",
    "ErrorCode",
    "Event",
    "Fold",
    "FoldItem",
    "Group",
    "Limit",
    "Outcome",
    "Page",
    "PositionRange",
    "QueryItem",
    "Receipt",
    "SequencedEvent",
    "TagstoreError",
    "Total",
    "TotalItem",
    "TotalValue",
    "Update",
]
