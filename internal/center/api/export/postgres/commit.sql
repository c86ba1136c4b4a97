-- This is a text/template. It changes nothing unless export_state still has the cursor $1 and covered_until $3.
-- It is one statement, so the server has all its input before it takes a lock, and a paused exporter blocks no other.
WITH state AS (
    UPDATE {{.Schema}}.export_state
    SET {{.CursorColumn}} = $2, covered_until = $4, deployment_id = $5, updated_at = now()
    WHERE {{.CursorColumn}} = $1 AND covered_until = $3 AND deployment_id IN ('', $5)
    RETURNING true
), batch AS (
    SELECT * FROM {{.TotalRows}} WHERE EXISTS (SELECT FROM state)
), inserted AS (
    INSERT INTO {{.Schema}}.totals ({{.TotalNames}}) SELECT * FROM batch
    ON CONFLICT (interval_start, neighborhood) DO NOTHING
    RETURNING true
), settled AS (
    DELETE FROM {{.Schema}}.pending USING batch
    WHERE (pending.interval_start, pending.neighborhood) = (batch.interval_start, batch.neighborhood)
), expected AS (
    INSERT INTO {{.Schema}}.pending ({{.PendingNames}})
    SELECT * FROM {{.PendingRows}} WHERE EXISTS (SELECT FROM state)
    ON CONFLICT (interval_start, neighborhood) DO NOTHING
)
SELECT EXISTS (SELECT FROM state), ARRAY(
    SELECT format('%s, interval %s', batch.neighborhood, batch."interval")
    FROM batch, LATERAL (
        SELECT total_wh, included_count FROM {{.Schema}}.totals
        WHERE (interval_start, neighborhood) = (batch.interval_start, batch.neighborhood)
        LIMIT 1 -- This prevents a hash join, which would read the whole table for each batch.
    ) AS stored
    WHERE (SELECT count(*) FROM inserted) < (SELECT count(*) FROM batch)
        AND (stored.total_wh, stored.included_count) IS DISTINCT FROM (batch.total_wh, batch.included_count)
)
