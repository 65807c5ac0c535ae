"""Combines concurrent calls into requests to /v1/batch."""

import asyncio
from collections.abc import AsyncGenerator, Callable
from contextlib import aclosing
from dataclasses import dataclass

from ._core.codec import Fields
from ._core.errors import SendError, TagstoreError, decode_error
from ._core.response_json import decode_response
from ._core.session import Operation

# The server's limit.
_MAX_CALL_COUNT = 1024
# With these two, a batch fits a proxy's usual limit of 1 MiB.
_FULL_BATCH_BYTES = 256 << 10
MAX_BATCHED_BODY_BYTES = 64 << 10
# A request costs far more CPU than a call in it, so sends are this far apart per unanswered request.
_INTERVAL_PER_REQUEST = 0.002
_MAX_INTERVAL = 0.01


@dataclass(slots=True)
class _PendingCall:
    operation: Operation
    body: bytes
    traceparent: str
    answer: asyncio.Future[Fields | None]


class Batcher:
    """A call never waits for the answer to another one, and is sent at once when no request is unanswered."""

    def __init__(self, send_batch: Callable[[bytes], AsyncGenerator[list[bytes], None]]) -> None:
        """`send_batch` yields the lines of the response, and reports failures as for an append."""
        self._send_batch = send_batch
        self._queue: list[_PendingCall] = []
        self._send_time = 0.0
        self.requests: set[asyncio.Task[None]] = set()

    def enqueue_call(self, operation: Operation, body: bytes, traceparent: str) -> asyncio.Future[Fields | None]:
        """The result is None for a read that needs a request of its own."""
        loop = asyncio.get_running_loop()
        call = _PendingCall(operation, body, traceparent, loop.create_future())
        if not self._queue:
            interval = min(_INTERVAL_PER_REQUEST * len(self.requests), _MAX_INTERVAL)
            loop.call_at(self._send_time + interval, self._flush_queue)
        self._queue.append(call)
        return call.answer

    def _flush_queue(self) -> None:
        batches: list[list[_PendingCall]] = []
        byte_count = _FULL_BATCH_BYTES
        for call in self._queue:
            if call.answer.cancelled():
                continue
            if byte_count >= _FULL_BATCH_BYTES or len(batches[-1]) == _MAX_CALL_COUNT:
                batches.append([])
                byte_count = 0
            batches[-1].append(call)
            byte_count += len(call.body)
        self._queue = []
        self._send_time = asyncio.get_running_loop().time()
        for batch in batches:
            request = asyncio.create_task(self._execute_batch(batch))
            self.requests.add(request)
            request.add_done_callback(self.requests.discard)

    async def _execute_batch(self, batch: list[_PendingCall]) -> None:
        body = b"".join(map(_encode_line, batch))
        failure: TagstoreError = SendError("outcome_unknown", "the response has ended without an answer")
        try:
            async with aclosing(self._send_batch(body)) as stream:
                async for lines in stream:
                    for answer in decode_response(b"[%b]" % b",".join(filter(None, lines))):
                        _deliver_answer(batch[answer["index"]], answer)
        except TagstoreError as error:
            failure = error
        except (ValueError, LookupError, TypeError, RecursionError) as cause:
            failure = SendError("outcome_unknown", f"the response is no answer to a batch: {cause!r}")
        finally:
            for call in batch:
                _fail_call(call, failure)


def _encode_line(call: _PendingCall) -> bytes:
    parent = f'"traceparent":"{call.traceparent}",' if call.traceparent else ""
    return b"%b%b}\n" % (f'{{{parent}"{call.operation}":'.encode(), call.body)


def _deliver_answer(call: _PendingCall, answer: Fields) -> None:
    if "error" in answer:
        _fail_call(call, decode_error(answer["error"]) or TagstoreError("outcome_unknown", f"the answer is {answer}"))
    elif not call.answer.done():
        call.answer.set_result(None if answer.get("tooLarge") else answer["result"])


def _fail_call(call: _PendingCall, error: TagstoreError) -> None:
    """Each call gets its own exception, because raising changes one."""
    if not call.answer.done():
        code = "unavailable" if error.code == "outcome_unknown" and call.operation != "append" else error.code
        call.answer.set_exception(type(error)(code, error.message, error.details))
