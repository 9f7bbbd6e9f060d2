CREATE TABLE account (
  id int PRIMARY KEY,
  balance bigint NOT NULL CHECK (balance >= 0)
) WITH (fillfactor = 50, autovacuum_enabled = off);

-- Updates each account once, by its net change. The descending order prevents deadlocks, and locks
-- the hub last, so that only the commit is serialized.
CREATE PROCEDURE transfer(sources int[], targets int[], amounts int[]) LANGUAGE plpgsql AS $$
BEGIN
  UPDATE account SET balance = balance + change.amount
  FROM (
    SELECT id, sum(amount) AS amount
    FROM (
      SELECT unnest(sources) AS id, -unnest(amounts) AS amount
      UNION ALL
      SELECT unnest(targets), unnest(amounts)) entry
    GROUP BY id
    ORDER BY id DESC) change
  WHERE account.id = change.id;
END $$;
