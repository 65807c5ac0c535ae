-- A DCB store with per-tag advisory locks. It does less than tagstore, which
-- favours PostgreSQL: one unreplicated node, no index of types, and positions
-- that follow commit order only within a tag. Only append_event indexes tags,
-- and only the functions for batches store idempotency keys.
CREATE TABLE events (
    position bigserial PRIMARY KEY,
    type     text      NOT NULL,
    tags     text[]    NOT NULL,
    quantity bigint    NOT NULL,
    data     bytea     NOT NULL,
    key      text      COLLATE "C"
);

CREATE UNIQUE INDEX ON events (key) WHERE key IS NOT NULL;

CREATE TABLE totals (
    name  text   COLLATE "C" PRIMARY KEY,
    total bigint NOT NULL
) WITH (fillfactor = 80);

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

-- append_unique returns the positions of a batch of events, whose tags are their
-- keys. A used key is an error, since the workload has none.
CREATE FUNCTION append_unique(new_type text, keys text[], tag_lists text[], quantities bigint[], payloads bytea[])
RETURNS bigint[] LANGUAGE sql AS $$
    WITH inserted AS (
        INSERT INTO events (type, key, tags, quantity, data)
        SELECT new_type, key, ARRAY[tag], quantity, data FROM unnest(keys, tag_lists, quantities, payloads) AS event(key, tag, quantity, data)
        RETURNING position
    )
    SELECT array_agg(position ORDER BY position) FROM inserted
$$;

-- append_purchases applies the rules (see counters.go) to a batch. It returns each
-- purchase's position, or the negated number of its first violated rule. A used
-- idempotency key returns its position.
CREATE FUNCTION append_purchases(
    new_type text, keys text[], tag_lists text[], quantities bigint[], payloads bytea[],
    sorted_locks bigint[], names text[], rule_ends int[], counters int[], increments bigint[], maxima bigint[]
) RETURNS bigint[] LANGUAGE plpgsql AS $$
DECLARE
    sums       bigint[];
    verdicts   bigint[];
    positions  bigint[] := array_fill(NULL::bigint, ARRAY[cardinality(keys)]);
    first_rule int := 1;
BEGIN
    PERFORM pg_advisory_xact_lock(lock_key) FROM unnest(sorted_locks) AS lock_key;
    sums := ARRAY(SELECT coalesce((SELECT total FROM totals WHERE name = counter), 0) FROM unnest(names) AS counter);
    verdicts := ARRAY(SELECT (SELECT position FROM events WHERE key = new_key) FROM unnest(keys) AS new_key);
    FOR i IN 1..cardinality(keys) LOOP
        FOR rule IN first_rule..rule_ends[i] LOOP
            IF verdicts[i] IS NULL AND sums[counters[rule]] + increments[rule] > maxima[rule] THEN
                verdicts[i] := first_rule - rule - 1;
            END IF;
        END LOOP;
        IF verdicts[i] IS NULL THEN
            FOR rule IN first_rule..rule_ends[i] LOOP
                sums[counters[rule]] := sums[counters[rule]] + increments[rule];
            END LOOP;
            positions[i] := nextval('events_position_seq');
            verdicts[i] := positions[i];
        END IF;
        first_rule := rule_ends[i] + 1;
    END LOOP;
    INSERT INTO totals SELECT * FROM unnest(names, sums) ON CONFLICT (name) DO UPDATE SET total = excluded.total;
    INSERT INTO events (position, type, key, tags, quantity, data)
        SELECT position, new_type, key, string_to_array(tag_list, ' '), quantity, data
        FROM unnest(positions, keys, tag_lists, quantities, payloads) AS event(position, key, tag_list, quantity, data)
        WHERE position IS NOT NULL;
    RETURN verdicts;
END
$$;
