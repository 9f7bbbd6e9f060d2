-- Free space in each page keeps updates heap-only, so that they need no vacuum or index entry.
CREATE TABLE driver (
  id int PRIMARY KEY,
  parcel int,
  version int NOT NULL,
  capacity_kg int NOT NULL,
  home_depot int NOT NULL,
  name text NOT NULL,
  vehicle text NOT NULL,
  notes text NOT NULL
) WITH (fillfactor = 50, autovacuum_enabled = off);

CREATE TABLE parcel (
  id int PRIMARY KEY,
  serial int NOT NULL,
  charge bigint NOT NULL,
  leg_count int NOT NULL,
  weight_kg int NOT NULL,
  postcode int NOT NULL,
  recipient text NOT NULL,
  notes text NOT NULL
) WITH (fillfactor = 85, autovacuum_enabled = off);

CREATE TABLE depot (
  id int PRIMARY KEY,
  stock bigint[] NOT NULL CHECK (0 <= ALL (stock))
) WITH (fillfactor = 50, autovacuum_enabled = off);

CREATE TABLE counter (id int PRIMARY KEY, value bigint NOT NULL) WITH (autovacuum_enabled = off);
INSERT INTO counter VALUES (0, 0);

CREATE TABLE task (
  id int PRIMARY KEY,
  driver int NOT NULL,
  parcel int NOT NULL,
  distance_km int NOT NULL,
  source_depot int,
  target_depot int,
  item int,
  quantity int,
  created_parcel int,
  created_serial int,
  deleted_parcel int,
  is_counted boolean NOT NULL,
  instructions text NOT NULL
) WITH (
  vacuum_truncate = off,
  vacuum_index_cleanup = on,
  autovacuum_vacuum_threshold = 1000,
  autovacuum_vacuum_scale_factor = 0,
  autovacuum_analyze_threshold = 2000000000);

-- The same lengths as the notes of Lockstep's drivers and parcels.
CREATE FUNCTION create_notes(id int) RETURNS text LANGUAGE sql IMMUTABLE
RETURN repeat('n', 62 + id % 443);

CREATE FUNCTION create_parcel(id int, serial int) RETURNS SETOF parcel LANGUAGE sql STABLE AS $$
  SELECT id, serial, 0::bigint, 0, 1 + id % 30, 10000 + id % 89989, 'Customer ' || id % 99991,
    create_notes(id)
$$;

CREATE FUNCTION list_ids(part int, part_count int, total int) RETURNS SETOF int LANGUAGE sql AS $$
  SELECT generate_series(
    (total::bigint * part / part_count)::int, (total::bigint * (part + 1) / part_count)::int - 1)
$$;

CREATE PROCEDURE load_data(
  part int, part_count int, driver_count int, parcel_count int, active_parcel_count int,
  depot_count int, initial_stock bigint) LANGUAGE sql AS $$
  INSERT INTO driver
  SELECT id, NULL, 0, 1200, id % 997, 'Driver ' || id, 'van', create_notes(id)
  FROM list_ids(part, part_count, driver_count) id;

  INSERT INTO parcel
  SELECT created.*
  FROM list_ids(part, part_count, parcel_count) parcel_id,
    create_parcel(parcel_id, greatest(0, parcel_id - active_parcel_count)) created;

  INSERT INTO depot
  SELECT id, array_fill(initial_stock, ARRAY[10 + 37 * (id + 1) % 91])
  FROM list_ids(part, part_count, depot_count) id;
$$;

-- An element of -1 stands for NULL.
CREATE PROCEDURE put_tasks(
  ids int[], drivers int[], parcels int[], distances int[], counted_flags int[], sources int[],
  targets int[], items int[], quantities int[], created_parcels int[], created_serials int[],
  deleted_parcels int[]) LANGUAGE plpgsql AS $$
BEGIN
  INSERT INTO task
  SELECT unnest(ids), unnest(drivers), unnest(parcels), unnest(distances),
    nullif(unnest(sources), -1), nullif(unnest(targets), -1), nullif(unnest(items), -1),
    nullif(unnest(quantities), -1), nullif(unnest(created_parcels), -1),
    nullif(unnest(created_serials), -1), nullif(unnest(deleted_parcels), -1),
    unnest(counted_flags) = 1, repeat('i', 170);
END $$;

-- Takes, applies and acknowledges up to max_count tasks in the caller's transaction.
--
-- Rows are locked table by table in descending id order. That prevents deadlocks, and locks the
-- busiest drivers and depots last, just before the commit.
CREATE FUNCTION dispatch_tasks(max_count int)
RETURNS TABLE (task_id int, driver_version int, has_booked boolean, is_task_counted boolean)
LANGUAGE plpgsql AS $$
DECLARE
  tasks task[];
  has_turnover boolean;
  has_transfer boolean;
  step record;
BEGIN
  WITH taken AS (
    DELETE FROM task
    WHERE ctid = ANY (ARRAY(SELECT ctid FROM task ORDER BY id LIMIT max_count FOR UPDATE SKIP LOCKED))
    RETURNING task AS content, created_parcel, source_depot)
  SELECT array_agg(content), count(created_parcel) > 0, count(source_depot) > 0
  INTO tasks, has_turnover, has_transfer
  FROM taken;

  UPDATE parcel
  SET leg_count = leg_count + legs.count, charge = charge + weight_kg * legs.distance_km
  FROM (
    SELECT t.parcel AS id, count(*), sum(t.distance_km) AS distance_km
    FROM unnest(tasks) t GROUP BY 1 ORDER BY 1 DESC) legs
  WHERE parcel.id = legs.id;

  IF has_turnover THEN
    INSERT INTO parcel
    SELECT created.* FROM unnest(tasks) t, create_parcel(t.created_parcel, t.created_serial) created
    WHERE t.created_parcel IS NOT NULL;
    DELETE FROM parcel USING unnest(tasks) t WHERE parcel.id = t.deleted_parcel;
  END IF;

  FOR step IN
    SELECT t.id, t.driver, t.parcel, t.is_counted FROM unnest(tasks) t ORDER BY t.driver DESC
  LOOP
    UPDATE driver
    SET parcel = CASE WHEN parcel IS NULL THEN step.parcel END, version = version + 1
    WHERE id = step.driver
    RETURNING step.id, version, parcel IS NOT NULL, step.is_counted
    INTO task_id, driver_version, has_booked, is_task_counted;
    RETURN NEXT;
  END LOOP;

  IF has_transfer THEN
    FOR step IN
      SELECT move.depot, t.item + 1 AS item, move.quantity
      FROM unnest(tasks) t,
        LATERAL (VALUES (t.source_depot, -t.quantity), (t.target_depot, t.quantity)) move (depot, quantity)
      WHERE t.source_depot IS NOT NULL
      ORDER BY move.depot DESC
    LOOP
      UPDATE depot SET stock[step.item] = stock[step.item] + step.quantity WHERE id = step.depot;
    END LOOP;
  END IF;
END $$;
