"""The store's error codes."""

from collections.abc import Mapping
from typing import Any, Literal, get_args

from .model import TotalValue

ErrorCode = Literal[
    "conflict",
    "limit_exceeded",
    "fenced",
    "idempotency_key_reused",
    "decider_failed",
    "invalid_argument",
    "cluster_changed",
    "read_only",
    "unauthenticated",
    "permission_denied",
    "overloaded",
    "unavailable",
    "outcome_unknown",
]


class TagstoreError(Exception):
    """A failed call. Every `code` except `outcome_unknown` means that the call never commits.

    `details` has the error's further fields under their names in the HTTP API.
    """

    def __init__(self, code: ErrorCode, message: str, details: Mapping[str, Any] | None = None) -> None:
        super().__init__(code, message)
        self.code: ErrorCode = code
        self.message = message
        self.details = details or {}

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"

    @property
    def is_transient(self) -> bool:
        """True if the same request may succeed later."""
        return self.code in ("overloaded", "unavailable", "outcome_unknown")

    @property
    def is_proxy_refusal(self) -> bool:
        """True for a response without an error code, whose HTTP status is that of a client error."""
        status = int(self.details.get("httpStatus", 500))
        return status < 500 and status not in (408, 429)

    @property
    def position(self) -> int | None:
        """That of a conflicting event, of `totals`, or of the commit of a reused key."""
        return self.details.get("position")

    @property
    def retry_after(self) -> float:
        """The suggested delay in seconds, or 0."""
        return float(self.details.get("retryAfterMs", 0)) / 1000

    @property
    def limit_index(self) -> int | None:
        """The index of the violated limit, for `limit_exceeded`."""
        return self.details.get("limitIndex")

    @property
    def totals(self) -> list[TotalValue]:
        """The total of each limit at `position`, for `limit_exceeded` from a check or a command."""
        return [TotalValue(total["count"], total["quantity"]) for total in self.details.get("totals", ())]

    @property
    def idempotency_key(self) -> str | None:
        """For `outcome_unknown`: repeat the call with this key to learn the outcome."""
        return self.details.get("idempotencyKey")


class SendError(TagstoreError):
    """A send has had no answer of a gateway."""


def decode_error(fields: Any) -> TagstoreError | None:
    """Converts the `error` field of a response, unless it has no known code, as from a proxy."""
    if not isinstance(fields, dict) or fields.get("code") not in get_args(ErrorCode):
        return None
    details = dict(fields)
    return TagstoreError(details.pop("code"), details.pop("message", ""), details)


def wrap_rule_error(function_name: str, cause: Exception) -> TagstoreError:
    """Returns the error of a command whose application function has raised `cause`."""
    error = TagstoreError("decider_failed", f"{function_name} failed with {cause!r}")
    error.__cause__ = cause
    return error
