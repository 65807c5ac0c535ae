"""Reads by time against a node."""

from datetime import UTC, datetime, timedelta

import pytest

from tagstore import Client, Event, QueryItem, TagstoreError


def test_read_by_time_range(store: Client, tag: str) -> None:
    query = [QueryItem(tags=[tag])]
    for _ in range(5):
        store.append([Event("Timed", [tag])])
    events = store.read(query).events
    since, until = events[1].timestamp, events[4].timestamp

    assert store.read(query, since=since, until=until).events == events[1:4]
    assert store.read(query, since=since, after=events[2].position).events == events[3:]
    assert store.read(query, until=until, before=events[2].position, backwards=True).events == events[1::-1]
    assert [event for page in store.read_pages(query, since=since, page_size=2) for event in page.events] == events[1:]
    assert store.read(query, since=datetime.now(UTC) + timedelta(days=1)).events == []
    found = store.find_range(until=until)
    assert store.count(query, before=found.before, cluster_id=found.cluster_id).totals[0].count == 4


def test_time_without_an_offset_is_refused(store: Client) -> None:
    with pytest.raises(TagstoreError, match=r"since is .* with its offset"):
        store.read(since=datetime(2027, 1, 1))


def test_position_of_another_cluster_is_refused_beside_a_time(store: Client) -> None:
    with pytest.raises(TagstoreError) as failure:
        store.read(after=1, cluster_id="0123456789abcdef", since=datetime.now(UTC))
    assert failure.value.code == "cluster_changed"
