-- A DCB store with per-tag advisory locks. It does less than tagstore, which
-- favours PostgreSQL: one unreplicated node, no index of idempotency keys or
-- types, and positions that follow commit order only within a tag.
CREATE TABLE events (
    position bigserial PRIMARY KEY,
    type     text      NOT NULL,
    tags     text[]    NOT NULL,
    quantity bigint    NOT NULL,
    data     bytea     NOT NULL
);

CREATE TABLE event_tags (
    tag      text COLLATE "C",
    position bigint,
    PRIMARY KEY (tag, position)
);

-- A query is four parallel arrays. Item i matches the events after afters[i]
-- that have type types[i] and both first_tags[i] and last_tags[i].
-- OFFSET 0 keeps the plan on the indexes while the tables have no statistics.
CREATE FUNCTION match_events(types text[], first_tags text[], last_tags text[], afters bigint[])
RETURNS SETOF events LANGUAGE sql STABLE AS $$
    SELECT event.*
    FROM unnest(types, first_tags, last_tags, afters) AS item(type, first_tag, last_tag, after),
        LATERAL (SELECT position FROM event_tags WHERE tag = item.first_tag AND position > item.after OFFSET 0) AS entry,
        LATERAL (SELECT * FROM events WHERE position = entry.position OFFSET 0) AS event
    WHERE event.type = item.type AND item.last_tag = ANY (event.tags)
$$;

-- append_event returns the new position, or a conflicting position negated.
CREATE FUNCTION append_event(
    types text[], first_tags text[], last_tags text[], afters bigint[],
    new_type text, new_tags text[], new_quantity bigint, new_data bytea, sorted_locks bigint[]
) RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    lock_key bigint;
    result   bigint;
BEGIN
    FOREACH lock_key IN ARRAY sorted_locks LOOP
        IF NOT pg_try_advisory_xact_lock(lock_key) THEN
            -- An append that has already lost does not queue for the lock.
            SELECT position INTO result FROM match_events(types, first_tags, last_tags, afters) LIMIT 1;
            IF FOUND THEN
                RETURN -result;
            END IF;
            PERFORM pg_advisory_xact_lock(lock_key);
        END IF;
    END LOOP;
    SELECT position INTO result FROM match_events(types, first_tags, last_tags, afters) LIMIT 1;
    IF FOUND THEN
        RETURN -result;
    END IF;
    INSERT INTO events (type, tags, quantity, data) VALUES (new_type, new_tags, new_quantity, new_data)
        RETURNING position INTO result;
    INSERT INTO event_tags SELECT unnest(new_tags), result;
    RETURN result;
END
$$;
