"""Paged reads and counts."""

from collections.abc import AsyncGenerator, Sequence
from datetime import datetime

from .codec import Fields, encode_json, encode_query, encode_range, merge_objects
from .model import CountResult, PositionRange, QueryItem, TotalValue
from .session import Session

DEFAULT_PAGE_SIZE = 1000


async def read_whole_appends(
    session: Session, query: Fields, after: int, before: int, cluster_id: str, page_size: int
) -> AsyncGenerator[tuple[list[Fields], int], None]:
    """Yields the events and the read position of each page. A page grows to fit its first append."""
    selection = encode_json({"query": query})
    limit = page_size
    while True:
        bounds = encode_json({"limit": limit, **encode_range(after, before, cluster_id)})
        reply = await session.execute_request("read", merge_objects(selection, bounds))
        events = reply["events"]
        if len(events) < limit:
            yield events, reply["position"]
            return
        whole_count = len(events) - reply.get("partialEventCount", 0)
        if whole_count == 0:
            limit *= 2
            continue
        after, cluster_id, limit = events[whole_count - 1]["position"], session.cluster.cluster_id, page_size
        yield events[:whole_count], after


async def count_items(
    session: Session, items: Sequence[QueryItem], after: int, before: int, cluster_id: str
) -> CountResult:
    body = encode_json({**encode_query(items), **encode_range(after, before, cluster_id)})
    reply = await session.execute_request("count", body)
    totals = [TotalValue(total["count"], total["quantity"]) for total in reply["totals"]]
    return CountResult(totals, reply["position"], session.cluster.cluster_id)


async def find_range(session: Session, since: datetime | str | None, until: datetime | str | None) -> PositionRange:
    """The server refuses a time without an offset."""
    times = {"since": since, "until": until}
    body = encode_json({name: time.isoformat() if isinstance(time, datetime) else time for name, time in times.items()})
    reply = await session.execute_request("range", body)
    return PositionRange(reply["after"], reply["before"], reply["clusterId"])


async def narrow_bounds(
    session: Session,
    after: int,
    before: int,
    cluster_id: str,
    since: datetime | str | None,
    until: datetime | str | None,
) -> tuple[int, int, str]:
    """Returns the `after`, `before` and `cluster_id` that also respect the times."""
    if since is None and until is None:
        return after, before, cluster_id
    if after or before:
        # These may be of another history, so the gateway checks them before they are mixed with the cluster's own.
        await count_items(session, [], after, before, cluster_id)
    found = await find_range(session, since, until)
    return max(after, found.after), min(before or found.before, found.before), found.cluster_id
