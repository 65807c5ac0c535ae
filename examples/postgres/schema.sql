CREATE TABLE IF NOT EXISTS projection_cursors (name text PRIMARY KEY, cursor text NOT NULL);
INSERT INTO projection_cursors VALUES ('sales', '') ON CONFLICT DO NOTHING;

-- A copy of personal data keeps the position of its event, by which a tombstone names it.
CREATE TABLE IF NOT EXISTS purchases (position bigint PRIMARY KEY, email text);
CREATE TABLE IF NOT EXISTS show_sales (show text PRIMARY KEY, ticket_count bigint NOT NULL);
