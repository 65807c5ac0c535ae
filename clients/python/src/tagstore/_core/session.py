"""What a client knows of its cluster, and how it resends a request."""

import asyncio
import random
from collections.abc import AsyncGenerator, Callable, Mapping
from contextvars import Context
from dataclasses import dataclass
from typing import Literal, Protocol

from .codec import Fields
from .endpoints import ENDPOINT_REFUSAL_CODES, EndpointHealth, EndpointRefusals, EndpointSelector, is_gateway_answer
from .errors import SendError, TagstoreError

Operation = Literal["append", "check", "read", "count", "range", "key", "head", "erase", "ready"]

MAX_CALL_ID = 2**32 - 1
# The rest of a burst waits in the process. Sent at once, it would time out with unknown outcomes.
_MAX_RUNNING_CALL_COUNT = 1024
_INITIAL_DELAY = 0.005
_MAX_DELAY = 0.5


class Driver(Protocol):
    """The network and the clock. Times are in seconds, and every failure is a TagstoreError."""

    def get_time(self) -> float: ...

    async def wait_for_event(self, event: asyncio.Event, timeout: float) -> bool:
        """Reports whether `event` was set within `timeout`."""

    async def sleep(self, duration: float) -> None: ...

    async def send_request(self, endpoint_index: int, operation: Operation, body: bytes | None) -> Fields:
        """Sends the request once. A failure after which an append may commit is `outcome_unknown`."""

    def stream_subscription(self, endpoint_index: int, body: bytes) -> AsyncGenerator[list[bytes], None]:
        """Yields the lines of one response of /v1/subscribe."""


class ClusterState:
    """The cluster ID, the latest fence token and the call scope, as the responses have reported them."""

    def __init__(self, cluster_id: str) -> None:
        self.configured_cluster_id = cluster_id
        self.cluster_id = cluster_id
        self.fence_token = (0, 1)
        self._call_scope = ""
        self._last_call_id = 0

    @property
    def _needs_call_scope(self) -> bool:
        return not self._call_scope or self._last_call_id == MAX_CALL_ID

    def build_headers(self, is_post: bool) -> dict[str, str]:
        headers = {"Tagstore-Cluster-Id": self.cluster_id} if self.cluster_id else {}
        # A cache could give the response to a GET to several clients.
        if is_post and self._needs_call_scope:
            headers["Tagstore-Call-Scope"] = "new"
        return headers

    def record_headers(self, headers: Mapping[str, str]) -> bool:
        """Returns false, and records nothing, for the response of another cluster."""
        actual_id = headers.get("Tagstore-Cluster-Id", "")
        self.cluster_id = self.cluster_id or actual_id
        if actual_id != self.cluster_id:
            return not actual_id
        self.record_token(headers.get("Tagstore-Fence-Token"))
        scope = headers.get("Tagstore-Call-Scope", "0")
        if self._needs_call_scope and scope != "0":
            self._call_scope, self._last_call_id = scope, 0
        return True

    def record_token(self, token: str | None) -> None:
        if token:
            self.fence_token = max(self.fence_token, parse_token(token))

    def record_position(self, position: int) -> None:
        self.fence_token = max(self.fence_token, (position, 1))

    def allocate_call_id(self) -> Fields:
        """Returns the fields that name a call. Without a scope, another call may have the same ID."""
        if self._needs_call_scope:
            # The application may have seeded the module's generator.
            return {"callId": random.SystemRandom().randint(1, MAX_CALL_ID)}
        self._last_call_id += 1
        return {"callScope": self._call_scope, "callId": self._last_call_id}


def parse_token(token: str) -> tuple[int, int]:
    position, index = token.split(".")
    return int(position), int(index)


@dataclass(slots=True)
class Doubt:
    """`is_set` while a send of a call may have committed, or may still commit."""

    is_set: bool = False


class Session:
    """Sends requests with resends and failover."""

    def __init__(
        self, driver: Driver, cluster: ClusterState, endpoint_count: int, attempt_timeout: float, retry_timeout: float
    ) -> None:
        self.driver = driver
        self.cluster = cluster
        self.endpoint_count = endpoint_count
        self.retry_timeout = retry_timeout
        self._attempt_timeout = attempt_timeout
        self.endpoints = EndpointSelector(endpoint_count)
        self._permits = asyncio.Semaphore(_MAX_RUNNING_CALL_COUNT)
        # The calls that the cluster has refused as unavailable must not stop those that it can serve.
        self._resend_permits = asyncio.Semaphore(_MAX_RUNNING_CALL_COUNT)
        # The message of the SendError of the latest send, or "" if a gateway has answered that.
        self.last_send_failure = ""
        self._jitter = random.Random()
        self._probe: asyncio.Task[None] | None = None

    async def stop_probe(self) -> None:
        if self._probe and self._probe.cancel():
            await asyncio.wait([self._probe])

    async def execute_request(
        self,
        operation: Operation,
        body: bytes | None,
        doubt: Doubt | None = None,
        on_unavailable: Callable[[], None] | None = None,
        replace_key: Callable[[], bytes] | None = None,
    ) -> Fields:
        """Resends `body` until a result, a final error, or the retry timeout.

        `on_unavailable` follows each answer by which the request may need a partition without a quorum.
        `replace_key` returns the body with another generated key, after the gateway has fenced one of such a partition.
        """
        if self.endpoints.needs_probe and (not self._probe or self._probe.done()):
            # The empty context keeps the probe out of the caller's trace.
            self._probe = asyncio.create_task(self.endpoints.run_probe(self._get_health), context=Context())
        await self._permits.acquire()
        held_permits: asyncio.Semaphore | None = self._permits
        deadline = self.driver.get_time() + self.retry_timeout
        refusals = EndpointRefusals(self.endpoint_count)
        failure_count = 0
        is_in_doubt = False
        last_answer: TagstoreError | None = None
        index = initial_index = self.endpoints.current_index
        try:
            while True:
                current_index = self.endpoints.current_index
                try:
                    return await self._send_once(index, operation, body)
                except TagstoreError as error:
                    is_in_doubt |= error.code == "outcome_unknown"
                    if doubt and error.code == "outcome_unknown":
                        doubt.is_set = True
                    if replace_key and error.code == "unavailable" and error.details.get("hasFencedKey"):
                        body, is_in_doubt = replace_key(), False
                    if refusals.is_final(index, error):
                        raise
                    if failure_count == 0:
                        # A large upload may have outlasted the retry timeout.
                        deadline = max(deadline, self.driver.get_time() - self._attempt_timeout + self.retry_timeout)
                    if is_gateway_answer(error):
                        last_answer = error
                    if self.driver.get_time() + error.retry_after >= deadline:
                        if last_answer and error.code in ENDPOINT_REFUSAL_CODES:
                            raise last_answer from None
                        raise
                    if error.code in ("unavailable", "outcome_unknown") and not isinstance(error, SendError):
                        if on_unavailable:
                            on_unavailable()
                        # A call that may have committed keeps its permit, to learn its outcome before a burst is sent.
                        if held_permits is self._permits and not is_in_doubt:
                            held_permits = None
                            self._permits.release()
                            held_permits = await self._acquire_resend_permit(deadline, error)
                    await self.wait_for_retry(failure_count, error.retry_after)
                    # A gateway that has fenced the key reaches the cluster.
                    if not error.details.get("hasFencedKey"):
                        index = self.endpoints.select_for_resend(index, current_index, self.driver.get_time())
                failure_count += 1
        except asyncio.CancelledError:
            # A cancelled resend has found no better endpoint up to `index`, even if those are ready.
            self.endpoints.request_probe(initial_index, index if last_answer else None)
            raise
        except TagstoreError as error:
            if error.is_transient:
                self.endpoints.request_probe(initial_index, initial_index)
            raise
        finally:
            if held_permits:
                held_permits.release()

    async def _get_health(self, index: int) -> EndpointHealth:
        """`head` shows that the endpoint accepts the client and reaches the sequencer, and readiness the storage."""
        unready_health: EndpointHealth = "unready"
        try:
            await self.driver.send_request(index, "head", None)
        except TagstoreError as error:
            # The token may only append.
            if error.code != "permission_denied":
                return "failed"
            unready_health = "failed"
        try:
            await self.driver.send_request(index, "ready", None)
        except TagstoreError as error:
            # A proxy need not forward this request, so only a timeout or a gateway's own error counts.
            if isinstance(error.__cause__, TimeoutError) or (is_gateway_answer(error) and error.is_transient):
                return unready_health
        return "ready"

    async def _send_once(self, index: int, operation: Operation, body: bytes | None) -> Fields:
        endpoints, current_index = self.endpoints, self.endpoints.current_index
        endpoints.start_send(index, self.driver.get_time())
        try:
            reply = await self.driver.send_request(index, operation, body)
        except TagstoreError as error:
            self.last_send_failure = error.message if isinstance(error, SendError) else ""
            if error.is_transient or error.code in ENDPOINT_REFUSAL_CODES:
                endpoints.record_failure(index, error, self.driver.get_time())
            else:
                endpoints.record_result(index, current_index)
            raise
        finally:
            endpoints.end_send(index)
        self.last_send_failure = ""
        endpoints.record_result(index, current_index)
        return reply

    async def _acquire_resend_permit(self, deadline: float, error: TagstoreError) -> asyncio.Semaphore:
        try:
            async with asyncio.timeout(deadline - self.driver.get_time()):
                await self._resend_permits.acquire()
        except TimeoutError:
            raise error from None
        return self._resend_permits

    async def wait_for_retry(self, failure_count: int, min_delay: float) -> None:
        max_jitter = min(_MAX_DELAY, _INITIAL_DELAY * 2 ** min(failure_count, 16))
        await self.driver.sleep(min_delay + self._jitter.random() * max_jitter)
