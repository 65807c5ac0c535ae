"""Turns event streams into updates of whole appends, without a gap or a repetition."""

import logging
import math
import ssl
from collections.abc import AsyncGenerator, Iterator
from contextlib import aclosing

from .codec import Fields, decode_event, encode_group, encode_json
from .endpoints import EndpointRefusals
from .errors import TagstoreError, decode_error
from .model import Group, SequencedEvent, Update
from .response_json import decode_response
from .session import Session


async def subscribe_to_events(
    session: Session, query: Fields, after: str | int, group: Group | None
) -> AsyncGenerator[Update, None]:
    cluster, driver = session.cluster, session.driver
    selection: Fields = {"query": query}
    if group:
        selection["group"] = encode_group(group)
    # Each of joined cursors may repeat the marks of all previous members.
    cursor = ",".join(dict.fromkeys(str(after).split(",")))
    if cursor == "now":
        # A fixed position, unlike the server's fromNow, survives the loss of the first connection.
        head = await session.execute_request("head", None)
        cursor = f"{head['position']}@{cluster.cluster_id}"
    elif cursor.isdigit() and cluster.configured_cluster_id and (not group or group.member_count <= 1):
        cursor += "@" + cluster.configured_cluster_id
    position = failure_count = 0
    has_caught_up = False
    has_update = has_logged_certificate = False
    refusals = EndpointRefusals(session.endpoint_count)
    # The deadline applies until the first update, so that a wrong endpoint or certificate is reported,
    # and again while a proxy refuses.
    deadline = driver.get_time() + session.retry_timeout
    # Its reconnections do not move the client's other calls.
    index = session.endpoints.current_index
    while True:
        parser = UpdateParser()
        try:
            async with aclosing(
                driver.stream_subscription(index, encode_json({**selection, "after": cursor}))
            ) as stream:
                async for lines in stream:
                    for update in parser.parse_lines(lines):
                        if failure_count:
                            refusals, has_logged_certificate = EndpointRefusals(session.endpoint_count), False
                        failure_count, deadline, has_update = 0, math.inf, True
                        is_first_catch_up = update.caught_up and not has_caught_up
                        if update.position > position or is_first_catch_up:
                            has_caught_up |= is_first_catch_up
                            cursor, position = update.cursor, update.position
                            yield Update(update.events, position, cursor, is_first_catch_up)
            raise TagstoreError("unavailable", "the response of the subscription has ended")
        except TagstoreError as error:
            if has_update and not error.is_proxy_refusal:
                deadline = math.inf
            # One silent endpoint can take the whole retry timeout.
            has_tried_all = failure_count + 1 >= session.endpoint_count
            if refusals.is_final(index, error) or (has_tried_all and driver.get_time() >= deadline):
                raise
            if isinstance(error.__cause__, ssl.SSLCertVerificationError) and not has_logged_certificate:
                # A renewal can still resolve it.
                has_logged_certificate = True
                logging.getLogger("tagstore").warning("a subscription cannot connect: %s", error.message)
            if error.is_proxy_refusal:
                deadline = min(deadline, driver.get_time() + session.retry_timeout)
            await session.wait_for_retry(failure_count, error.retry_after)
        failure_count += 1
        index = (index + 1) % session.endpoint_count


class UpdateParser:
    """Parses one response, in which a message has one data line. An incomplete append is dropped with the parser."""

    def __init__(self) -> None:
        self._message: dict[bytes, bytes] = {}
        self._incomplete_append: list[SequencedEvent] = []
        self._whole_appends: list[SequencedEvent] = []
        self._cursor = ""

    def parse_lines(self, lines: list[bytes]) -> Iterator[Update]:
        """Merges the consecutive appends that `lines` complete into one update."""
        for line in lines:
            if line:
                name, _, value = line.partition(b":")
                self._message[name] = value.strip()
                continue
            message, self._message = self._message, {}
            if b"data" in message:
                yield from self._parse_message(message)
        yield from self._take_whole_appends()

    def _parse_message(self, message: dict[bytes, bytes]) -> Iterator[Update]:
        name, cursor, fields = (
            message.get(b"event"),
            message.get(b"id", b"").decode(),
            decode_response(message[b"data"]),
        )
        if name is None:
            self._incomplete_append.append(decode_event(fields))
            if fields["endsAppend"]:
                self._whole_appends += self._incomplete_append
                self._incomplete_append, self._cursor = [], cursor
            return
        yield from self._take_whole_appends()
        if name == b"error":
            raise decode_error(fields.get("error")) or TagstoreError("unavailable", f"the stream ended with {fields}")
        if name in (b"caught-up", b"checkpoint"):
            yield Update([], fields["position"], cursor, name == b"caught-up")

    def _take_whole_appends(self) -> Iterator[Update]:
        events, self._whole_appends = self._whole_appends, []
        if events:
            yield Update(events, events[-1].position, self._cursor)
