"""The core's driver on aiohttp."""

import asyncio
import json
import math
import ssl
import time
from collections.abc import AsyncGenerator, AsyncIterator, Sequence
from contextlib import aclosing, asynccontextmanager, suppress
from functools import partial
from io import BytesIO
from typing import Any

import aiohttp

from ._batcher import MAX_BATCHED_BODY_BYTES, Batcher
from ._core.codec import Fields
from ._core.errors import SendError, TagstoreError, decode_error
from ._core.response_json import decode_response
from ._core.session import ClusterState, Operation

# An idle subscription has a heartbeat every 2 to 3 s.
_SUBSCRIPTION_IDLE_TIMEOUT = 10.0
# An erasure answers when it has finished.
_ERASE_TIMEOUT = 86_400.0
_LIVENESS_PATH = "/healthz"
_READINESS_PATH = "/readyz"
_MAX_QUOTED_BODY_BYTES = 200
# The kernel hides the progress of an upload. One may therefore outlast the attempt timeout while its endpoint answers
# other requests, down to this rate and up to the gateway's own timeout. Behind a proxy, another node may answer those.
_MIN_UPLOAD_BYTES_PER_SECOND = 64_000
_MAX_UPLOAD_DURATION = 60.0


class HttpDriver:
    """Sends each request once. It belongs to the event loop of its first request."""

    def __init__(
        self,
        endpoints: Sequence[str],
        cluster: ClusterState,
        token: str,
        ssl_context: ssl.SSLContext | None,
        attempt_timeout: float,
        tracer_provider: Any,
    ) -> None:
        self._trace_send = None
        if tracer_provider:
            from ._tracing import trace_send

            self._trace_send = partial(trace_send, tracer_provider.get_tracer("tagstore"))
        self._endpoints = endpoints
        self._cluster = cluster
        self._headers = {"Authorization": f"Bearer {token}"} if token else {}
        self._ssl_context = ssl_context
        self._attempt_timeout = attempt_timeout
        self._batchers = [Batcher(partial(self._send_batch, index)) for index in range(len(endpoints))]
        self._http: aiohttp.ClientSession | None = None
        self._responses: set[aiohttp.ClientResponse] = set()
        self._is_closed = False
        self._loop: asyncio.AbstractEventLoop | None = None

    def get_time(self) -> float:
        return time.monotonic()

    async def sleep(self, duration: float) -> None:
        await asyncio.sleep(duration)

    async def wait_for_event(self, event: asyncio.Event, timeout: float) -> bool:
        with suppress(TimeoutError):
            async with asyncio.timeout(timeout):
                await event.wait()
        return event.is_set()

    async def close(self) -> None:
        self._is_closed = True
        for response in list(self._responses):
            response.close()
        if self._http:
            await self._http.close()
        await asyncio.gather(*(request for batcher in self._batchers for request in batcher.requests))

    async def send_request(self, endpoint_index: int, operation: Operation, body: bytes | None) -> Fields:
        self._check_event_loop()
        if self._trace_send:
            return await self._trace_send(operation, partial(self._send_once, endpoint_index, operation, body))
        return await self._send_once(endpoint_index, operation, body, "")

    async def _send_once(
        self, endpoint_index: int, operation: Operation, body: bytes | None, traceparent: str
    ) -> Fields:
        if body is not None and operation not in ("key", "range", "erase") and len(body) <= MAX_BATCHED_BODY_BYTES:
            result = await self._batchers[endpoint_index].enqueue_call(operation, body, traceparent)
            if result is not None:
                return result
        may_commit = operation == "append"
        timeout = _ERASE_TIMEOUT if operation == "erase" else self._attempt_timeout
        path = _READINESS_PATH if operation == "ready" else f"/v1/{operation}"
        stream = self._stream_response(endpoint_index, path, body, may_commit, timeout, traceparent)
        text = await (self._read_long_response(endpoint_index, stream) if operation == "erase" else _read_body(stream))
        try:
            return dict(decode_response(text))
        except (ValueError, TypeError) as cause:
            raise self._build_send_error(
                endpoint_index, may_commit, f"the response is no JSON object: {cause}"
            ) from cause

    async def _read_long_response(self, index: int, stream: AsyncGenerator[bytes, None]) -> bytes:
        """Waits for as long as the endpoint answers other requests, with any status."""
        reading = asyncio.create_task(_read_body(stream))
        try:
            while not (await asyncio.wait([reading], timeout=self._attempt_timeout))[0]:
                if (error := await self._probe_endpoint(index)) and not reading.done():
                    raise error
            return reading.result()
        finally:
            reading.cancel()
            await asyncio.gather(reading, return_exceptions=True)

    async def _probe_endpoint(self, index: int) -> SendError | None:
        """Returns the failure unless the endpoint answers, with any status."""
        try:
            await _read_body(self._stream_response(index, _LIVENESS_PATH, None, False, self._attempt_timeout))
        except SendError as error:
            return None if "httpStatus" in error.details else error
        return None

    @asynccontextmanager
    async def _limit_upload(self, index: int, byte_count: int, timeout: float) -> AsyncIterator[None]:
        """Is asyncio.timeout, with a further period after each in which the endpoint has answered a probe."""
        loop = asyncio.get_running_loop()
        start_time = loop.time()
        period_count = math.ceil(min(byte_count / _MIN_UPLOAD_BYTES_PER_SECOND, _MAX_UPLOAD_DURATION) / timeout)

        async def extend_timeout() -> None:
            with suppress(TagstoreError):  # The client is closed.
                for period_index in range(period_count - 1):
                    await asyncio.sleep(start_time + (period_index + 0.25) * timeout - loop.time())
                    if await self._probe_endpoint(index) or limit.expired():
                        return
                    limit.reschedule(start_time + (period_index + 2) * timeout)

        async with asyncio.timeout(timeout) as limit:
            extension = asyncio.create_task(extend_timeout()) if period_count > 1 else None
            try:
                yield
            finally:
                if extension:
                    extension.cancel()

    def stream_subscription(self, endpoint_index: int, body: bytes) -> AsyncGenerator[list[bytes], None]:
        self._check_event_loop()
        timeout = max(_SUBSCRIPTION_IDLE_TIMEOUT, self._attempt_timeout)
        return _split_lines(self._stream_response(endpoint_index, "/v1/subscribe", body, False, timeout))

    def _send_batch(self, endpoint_index: int, body: bytes) -> AsyncGenerator[list[bytes], None]:
        return _split_lines(self._stream_response(endpoint_index, "/v1/batch", body, True, self._attempt_timeout))

    async def _stream_response(
        self,
        index: int,
        path: str,
        body: bytes | None,
        may_commit: bool,
        timeout: float,
        traceparent: str = "",
    ) -> AsyncGenerator[bytes, None]:
        """Yields the body of a successful response. `timeout` bounds each wait for the network, not their sum."""
        try:
            async with self._limit_upload(index, len(body or b""), timeout):
                response = await self._open_session().request(
                    "GET" if body is None else "POST",
                    self._endpoints[index] + path,
                    # aiohttp warns of a bytes object above 1 MiB.
                    data=BytesIO(body) if body and len(body) > 1 << 20 else body,
                    headers=self._cluster.build_headers(body is not None)
                    | ({"traceparent": traceparent} if traceparent else {}),
                    allow_redirects=False,
                )
            self._responses.add(response)
            try:
                is_own_cluster = self._cluster.record_headers(response.headers)
                if response.status != 200:
                    async with asyncio.timeout(timeout):
                        raise self._parse_refusal(index, may_commit, response.status, await response.read())
                if not is_own_cluster:
                    reason = f"another cluster than {self._cluster.cluster_id!r} has executed the request"
                    raise self._build_send_error(index, may_commit, reason)
                while True:
                    async with asyncio.timeout(timeout):
                        chunk = await response.content.readany()
                    if not chunk:
                        return
                    yield chunk
            finally:
                self._responses.discard(response)
                response.release()
        except aiohttp.ClientConnectorError as cause:
            # No byte of the request was sent.
            raise self._build_send_error(index, False, str(cause)) from cause
        except TimeoutError as cause:
            raise self._build_send_error(index, may_commit, f"no response within {timeout} s") from cause
        except (aiohttp.ClientError, OSError) as cause:
            raise self._build_send_error(index, may_commit, f"{type(cause).__name__}: {cause}") from cause

    def _check_event_loop(self) -> None:
        self._loop = self._loop or asyncio.get_running_loop()
        if self._loop is not asyncio.get_running_loop() and not self._is_closed:
            raise RuntimeError("the client was used in another event loop; create one AsyncClient in each event loop")

    def _open_session(self) -> aiohttp.ClientSession:
        if self._is_closed:
            raise TagstoreError("invalid_argument", "the client is closed")
        if not self._http:
            # Each subscription holds a connection, so a limit on their number would block other calls.
            connector = aiohttp.TCPConnector(limit=0, ssl=self._ssl_context or True)
            self._http = aiohttp.ClientSession(
                connector=connector, headers=self._headers, timeout=aiohttp.ClientTimeout(total=None)
            )
        return self._http

    def _parse_refusal(self, index: int, may_commit: bool, status: int, body: bytes) -> TagstoreError:
        with suppress(ValueError, LookupError, TypeError):
            if error := decode_error(json.loads(body)["error"]):
                return error
        error = self._build_send_error(index, may_commit, f"HTTP status {status}: {body[:_MAX_QUOTED_BODY_BYTES]!r}")
        error.details = {"httpStatus": status}
        return error

    def _build_send_error(self, index: int, may_commit: bool, reason: str) -> TagstoreError:
        return SendError("outcome_unknown" if may_commit else "unavailable", f"{self._endpoints[index]}: {reason}")


async def _read_body(chunks: AsyncGenerator[bytes, None]) -> bytes:
    return b"".join([chunk async for chunk in chunks])


async def _split_lines(chunks: AsyncGenerator[bytes, None]) -> AsyncGenerator[list[bytes], None]:
    """Yields the lines that each chunk completes. aiohttp's own line reader refuses lines of the size of an event."""
    parts: list[bytes] = []
    async with aclosing(chunks):
        async for chunk in chunks:
            parts.append(chunk)
            if b"\n" in chunk:
                *lines, rest = b"".join(parts).split(b"\n")
                parts = [rest]
                yield lines
