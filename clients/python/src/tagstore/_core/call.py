"""The sends of one append or command.

The refusal of a key fences it: a send with an earlier token fails with `fenced`. A call keeps the latest token
that its client knew at its start. A later fence either came during the call, and must end it, or came before
and was unknown to the client. So a call continues only if it is younger than the fence.
"""

import math
import secrets
from collections.abc import Callable
from contextvars import Context, ContextVar, copy_context

from .codec import Fields, encode_json, merge_objects
from .errors import ErrorCode, TagstoreError
from .model import AppendResult
from .session import Doubt, Session, parse_token

# A delayed response makes a call seem older, so one comparison does not end it.
_MAX_FENCED_COUNT = 3

_call_start: ContextVar[tuple[tuple[int, int], float]] = ContextVar("call_start")


def capture_call_start(session: Session) -> Context:
    """Returns a context in which a Call has started now, however long it waits for the event loop."""
    context = copy_context()
    context.run(_call_start.set, (session.cluster.fence_token, session.driver.get_time()))
    return context


class Call:
    """One idempotency key, fence token and call ID. The key is generated if `idempotency_key` is None."""

    def __init__(self, session: Session, idempotency_key: str | None) -> None:
        if idempotency_key == "":
            raise TagstoreError("invalid_argument", "idempotency_key is empty; pass None for a generated key")
        cluster = session.cluster
        self._session = session
        self._token, self.start_time = _call_start.get((cluster.fence_token, session.driver.get_time()))
        self.is_key_generated = idempotency_key is None
        self.key = idempotency_key or self._generate_key(self._token[0])
        self.identity: Fields = {"idempotencyKey": self.key, **cluster.allocate_call_id()}
        self.doubt = Doubt()

    def _generate_key(self, position: int) -> str:
        """The cluster need not search for the key before `position`."""
        cluster_id = self._session.cluster.cluster_id
        return secrets.token_hex(16) + (cluster_id and f"@{cluster_id[:8]}:{position}")

    async def send_append(self, body: bytes, on_unavailable: Callable[[], None] | None = None) -> AppendResult:
        """Sends the JSON object `body` with the call's fields. The caller passes a failure to `check_doubt`."""
        session, cluster = self._session, self._session.cluster
        fenced_count, fence_deadline = 0, math.inf

        def build_body() -> bytes:
            fields = encode_json({**self.identity, "fenceToken": f"{self._token[0]}.{self._token[1]}"})
            return merge_objects(body, fields)

        def replace_key() -> bytes:
            self.key = self.identity["idempotencyKey"] = self._generate_key(cluster.fence_token[0])
            self.doubt.is_set = False
            return build_body()

        while True:
            try:
                reply = await session.execute_request(
                    "append", build_body(), self.doubt, on_unavailable, replace_key if self.is_key_generated else None
                )
            except TagstoreError as error:
                token = error.details.get("fenceToken")
                cluster.record_token(token)
                if error.code != "fenced":
                    raise
                is_younger = session.driver.get_time() - self.start_time < error.details.get("fenceAgeMs", 0) / 1000
                if self.is_key_generated:
                    now = session.driver.get_time()
                    if now > fence_deadline:
                        message = f"the generated key was still fenced after {session.retry_timeout} s"
                        raise TagstoreError("unavailable", message) from error
                    if fenced_count:
                        await session.wait_for_retry(fenced_count, 0)
                    else:
                        fence_deadline = now + session.retry_timeout
                    self._token, fenced_count = cluster.fence_token, fenced_count + 1
                elif token and is_younger and not error.details.get("hasEqualCallId"):
                    self._token = parse_token(token)
                elif (fenced_count := fenced_count + 1) == _MAX_FENCED_COUNT:
                    if not is_younger and not error.details.get("isFenceAssumed"):
                        raise
                    raise TagstoreError(
                        "unavailable",
                        f"the cluster cannot tell whether another call with idempotency_key {self.key!r} was refused "
                        "during this one; the key is unused, and a new call may use it",
                    ) from error
            else:
                cluster.record_position(reply["lastPosition"])
                is_duplicate = reply.get("duplicate", False)
                return AppendResult(reply["firstPosition"], reply["lastPosition"], is_duplicate, cluster.cluster_id)

    def check_doubt(self, error: TagstoreError, *final_codes: ErrorCode) -> None:
        """Raises `outcome_unknown` if a lost send may commit despite `error`. `final_codes` also stop such a send."""
        if self.doubt.is_set and error.code not in final_codes:
            message = f"the call with idempotency_key {self.key!r} may commit; its last send failed with {error}"
            details = {"idempotencyKey": self.key, "retryAfterMs": error.details.get("retryAfterMs", 0)}
            raise TagstoreError("outcome_unknown", message, details) from error
