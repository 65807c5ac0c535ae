"""Tells whether a key has committed a command, if its receipt is erased or has another command hash."""

import json
from collections.abc import Iterator, Sequence
from contextlib import aclosing, contextmanager
from typing import Literal, NamedTuple

from .call import Call
from .codec import Fields, encode_json, encode_query, encode_range
from .errors import TagstoreError
from .folds import CachedFold, FoldItem, is_tombstone
from .model import QueryItem, Receipt
from .reads import DEFAULT_PAGE_SIZE, count_items, read_whole_appends
from .rules import Command, EncodedDecision
from .session import Session
from .totals import ComparedTotal, Guard, TotalItem


class Replay(NamedTuple):
    """Whether the command gives the events of the key's commit. `decision` is set if it does."""

    verdict: Literal["same", "other", "unknown"]
    decision: EncodedDecision | None = None


async def replay_command(
    session: Session, call: Call, command: Command, items: Sequence[TotalItem | FoldItem], receipt: Receipt
) -> Replay:
    """Decides on the log before the commit of `receipt`.

    Other events prove another command only if the folds have the states of that commit, which they lack if one of
    their events was erased since. The command then counts as the same if its append is erased too and has the same
    types, tags and quantities, and the same data in each event that is not erased.
    """
    decision, has_later_erasure = None, False
    with _suppress_refusal():
        decision = await _decide_before(session, command, items, receipt.first_position)
        if decision:
            # The store cannot commit under the used key, and answers whether these are the committed events.
            await call.send_append(decision.body)
            return Replay("same", decision)
    with _suppress_refusal():
        has_later_erasure = await _has_later_erasure(session, items, receipt)
    if not has_later_erasure:
        return Replay("other")
    if decision and receipt.erased:
        with _suppress_refusal():
            if await _matches_stored_events(session, json.loads(decision.body)["events"], receipt):
                return Replay("same", decision)
    return Replay("unknown")


@contextmanager
def _suppress_refusal() -> Iterator[None]:
    try:
        yield
    except TagstoreError as error:
        if error.code not in ("idempotency_key_reused", "invalid_argument", "permission_denied", "decider_failed"):
            raise


async def _decide_before(
    session: Session, command: Command, items: Sequence[TotalItem | FoldItem], before: int
) -> EncodedDecision | None:
    """Returns None unless the rule gives events."""
    counted = [item.item for item in items if isinstance(item, TotalItem)]
    totals = (await count_items(session, counted, 0, before, session.cluster.cluster_id)).totals if counted else []
    folds = [CachedFold(item) for item in items if isinstance(item, FoldItem)]
    for fold in folds:
        await fold.read_events(session, before)
    try:
        states = [
            ComparedTotal(Guard(totals.pop(0))) if isinstance(item, TotalItem) else folds.pop(0).build_rule_state()
            for item in items
        ]
        decision = command.run_rule(states, session.cluster.configured_cluster_id)
    except Exception:
        return None
    return decision if decision.events else None


async def _has_later_erasure(session: Session, items: Sequence[TotalItem | FoldItem], receipt: Receipt) -> bool:
    """Reports whether an event of the folds that precedes the commit of `receipt` was erased after it."""
    folded = [item.item for item in items if isinstance(item, FoldItem)]
    if not folded:
        return False
    query, cluster_id = encode_query(folded, includes_erasures=True), session.cluster.cluster_id
    async with aclosing(
        read_whole_appends(session, query, receipt.last_position, 0, cluster_id, DEFAULT_PAGE_SIZE)
    ) as pages:
        async for events, _ in pages:
            if any(is_tombstone(fields) and fields["data"]["position"] < receipt.first_position for fields in events):
                return True
    return False


async def _matches_stored_events(session: Session, events: list[Fields], receipt: Receipt) -> bool:
    if len(events) != receipt.last_position - receipt.first_position + 1:
        return False
    for position, event in enumerate(events, receipt.first_position):
        query = encode_query([QueryItem([event["type"]], event.get("tags", ()))])
        bounds = encode_range(position - 1, position + 1, session.cluster.cluster_id)
        stored = (await session.execute_request("read", encode_json({"query": query, **bounds})))["events"]
        if not stored or _get_tags_and_quantity(stored[0]) != _get_tags_and_quantity(event):
            return False
        if not stored[0].get("erased") and _normalize_data(stored[0]) != _normalize_data(event):
            return False
    return True


def _normalize_data(fields: Fields) -> str | bytes:
    """A read returns bytes that are valid JSON as a value, which may stand for other bytes too. So none equal one."""
    return fields.get("dataBase64") or encode_json(fields.get("data"))


def _get_tags_and_quantity(fields: Fields) -> tuple[set[str], int]:
    return set(fields.get("tags", ())), fields.get("quantity", 1)
