"""Selects the endpoint of each send.

A gateway's own error, such as that of a lost partition, does not show that another endpoint is better. So it moves
only the failed call. All calls move when their endpoint gives no answer or refuses the client, or when another has
served a call that it failed. A call may end before it finds such an endpoint. A probe then searches all endpoints,
whatever the timeouts of the calls are.
"""

import asyncio
import math
from collections.abc import Callable, Coroutine, Iterator
from typing import Any, Literal

from .errors import SendError, TagstoreError

# One endpoint may have an outdated tokens file, or belong to another cluster.
ENDPOINT_REFUSAL_CODES = ("unauthenticated", "cluster_changed")
# An endpoint that has been silent for this many seconds gets one failed call at a time.
_MAX_SILENCE = 0.25

# What a probe has found. An "unready" endpoint answers `head`, but fails its readiness check.
EndpointHealth = Literal["ready", "unready", "failed"]


def is_gateway_answer(error: TagstoreError) -> bool:
    """True if a gateway has accepted the client, and has itself given `error`."""
    return not isinstance(error, SendError) and error.code not in ENDPOINT_REFUSAL_CODES


class EndpointSelector:
    """`current_index` is the endpoint that new calls use."""

    def __init__(self, endpoint_count: int) -> None:
        self.current_index = 0
        # The first endpoint to test, and the current one when the probe was requested.
        self._probe_request: tuple[int, int] | None = None
        self._send_counts = [0] * endpoint_count
        # This is inf after an answer, -inf after a failure without one, and otherwise the time of the next send.
        self._silent_since = [math.inf] * endpoint_count

    def select_for_resend(self, index: int, previous_current_index: int, now: float) -> int:
        """Takes the endpoint of the failed send, and the current one at its start. `start_send` must follow at once."""
        if self.current_index not in (previous_current_index, index):
            return self.current_index
        return next(
            other
            for other in self._iterate_after(index)
            if other == self.current_index or self._is_responsive(other, now) or not self._send_counts[other]
        )

    def start_send(self, index: int, now: float) -> None:
        """`end_send` must follow."""
        self._send_counts[index] += 1
        self._silent_since[index] = min(self._silent_since[index], now)

    def end_send(self, index: int) -> None:
        self._send_counts[index] -= 1

    def record_result(self, index: int, previous_current_index: int) -> None:
        """Takes a result or a final error. `previous_current_index` was current at the start of the send."""
        self._silent_since[index] = math.inf
        self._move_calls(index, previous_current_index)

    def request_probe(self, previous_current_index: int, failed_index: int | None) -> None:
        """Takes a call that has ended by cancellation or with a transient error, and the current endpoint at its start.

        The probe begins after `failed_index`. Without one, the current endpoint may be healthy, and is tested first.
        """
        count = len(self._send_counts)
        if previous_current_index == self.current_index and count > 1:
            first_index = self.current_index if failed_index is None else (failed_index + 1) % count
            self._probe_request = first_index, self.current_index

    @property
    def needs_probe(self) -> bool:
        return self._probe_request is not None and self._probe_request[1] == self.current_index

    async def run_probe(self, get_health: Callable[[int], Coroutine[Any, Any, EndpointHealth]]) -> None:
        """Moves all calls to the first ready endpoint in cyclic order.

        Without one, they leave only a failed endpoint, for an unready one.
        """
        assert self._probe_request
        first_index, previous_current_index = self._probe_request
        async with asyncio.TaskGroup() as group:
            answers = {first_index: group.create_task(get_health(first_index))}
            if await answers[first_index] != "ready":
                # The others are tested at once, so the duration does not depend on the number of failed endpoints.
                others = list(self._iterate_after(first_index))[:-1]
                answers |= {index: group.create_task(get_health(index)) for index in others}

            async def find_index(health: EndpointHealth) -> int | None:
                for index, answer in answers.items():
                    if await answer == health:
                        return index
                return None

            index = await find_index("ready")
            if index is None and await answers[previous_current_index] == "failed":
                index = await find_index("unready")
            if index is not None:
                self._move_calls(index, previous_current_index)
        self._probe_request = None

    def record_failure(self, index: int, error: TagstoreError, now: float) -> None:
        """Takes a transient error or an endpoint's refusal."""
        is_answer = is_gateway_answer(error)
        self._silent_since[index] = math.inf if is_answer else -math.inf
        if not is_answer and self.current_index == index:
            others = list(self._iterate_after(index))
            self.current_index = next((other for other in others if self._is_responsive(other, now)), others[0])

    def _move_calls(self, index: int, previous_current_index: int) -> None:
        if self.current_index == previous_current_index:
            self.current_index = index

    def _is_responsive(self, index: int, now: float) -> bool:
        return now - self._silent_since[index] < _MAX_SILENCE

    def _iterate_after(self, index: int) -> Iterator[int]:
        """Yields `index` itself last."""
        count = len(self._send_counts)
        return ((index + offset) % count for offset in range(1, count + 1))


class EndpointRefusals:
    """The failures of one call since a gateway has last accepted it."""

    def __init__(self, endpoint_count: int) -> None:
        self._endpoint_count = endpoint_count
        self._failed_indexes: set[int] = set()
        self._refusing_indexes: set[int] = set()

    def is_final(self, index: int, error: TagstoreError) -> bool:
        """Records `error`. A refusal ends the call if all endpoints have given one, or all fail and this repeats it."""
        if is_gateway_answer(error):
            self._failed_indexes.clear()
            self._refusing_indexes.clear()
            return not error.is_transient
        self._failed_indexes.add(index)
        if error.code not in ENDPOINT_REFUSAL_CODES:
            return False
        is_repeated = index in self._refusing_indexes and len(self._failed_indexes) == self._endpoint_count
        self._refusing_indexes.add(index)
        return is_repeated or len(self._refusing_indexes) == self._endpoint_count
