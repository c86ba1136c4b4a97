-- Format version 1. This is a text/template, and runs as one transaction.
{{if .CreatesSchema}}CREATE SCHEMA {{.Schema}};{{end}}
SET LOCAL search_path = {{.Schema}};

CREATE TABLE export_state (
    is_single_row      boolean PRIMARY KEY DEFAULT true CHECK (is_single_row),
    format_version     integer NOT NULL,
    deployment_id      text NOT NULL DEFAULT '',
    totals_cursor      text NOT NULL DEFAULT '',
    meter_lists_cursor text NOT NULL DEFAULT '',
    covered_until      timestamptz NOT NULL DEFAULT 'epoch',
    updated_at         timestamptz
);
COMMENT ON TABLE export_state IS 'The progress of fogsum export. Before covered_until, each row is in totals or pending.';
INSERT INTO export_state (format_version) VALUES (1);

CREATE TABLE totals ({{.TotalColumns}}, PRIMARY KEY (interval_start, neighborhood));
CREATE INDEX ON totals (neighborhood, interval_start);
COMMENT ON TABLE totals IS 'Each final outcome, once. A sum of total_wh omits withheld and pending totals: use the views.';

CREATE TABLE pending ({{.PendingColumns}}, PRIMARY KEY (interval_start, neighborhood));
COMMENT ON TABLE pending IS 'The totals that are not final yet, including those that are withheld provisionally.';

CREATE TABLE meter_lists (
    neighborhood   text NOT NULL,
    interval_start timestamptz NOT NULL,
    included       text[],
    included_salt  text,
    missing_meters text[],
    PRIMARY KEY (interval_start, neighborhood)
);
COMMENT ON TABLE meter_lists IS 'Written with --included. It shows which homes are dark, so grant it separately.';

CREATE VIEW neighborhood_load AS
SELECT neighborhood, name, feeder, substation, interval_start, interval_end, status, reason, total_wh,
       round(total_wh * 3.6 / extract(epoch FROM interval_end - interval_start)::numeric, 3)::float8 AS load_kw,
       total_varh, power_factor, included_count, enrolled_count, coverage_percent
FROM totals
UNION ALL
SELECT neighborhood, name, feeder, substation, interval_start, interval_end, 'pending',
       NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL
FROM pending;
COMMENT ON VIEW neighborhood_load IS 'Each neighborhood and interval. Its energy is null unless it is published.';

CREATE VIEW subtotals AS
SELECT neighborhood, name, feeder, substation, interval_start, interval_end, subtotals_by, subtotals_reason, part.*
FROM totals, LATERAL (VALUES
    (subtotal_1_label, subtotal_1_wh, subtotal_1_included_count, subtotal_1_enrolled_count),
    (subtotal_2_label, subtotal_2_wh, subtotal_2_included_count, subtotal_2_enrolled_count),
    (subtotal_3_label, subtotal_3_wh, subtotal_3_included_count, subtotal_3_enrolled_count)
) AS part (label, total_wh, included_count, enrolled_count)
WHERE part.label IS NOT NULL;
COMMENT ON VIEW subtotals IS 'Each label of each published total. To add them up, use feeder_subtotals.';

{{range .Groups}}
CREATE VIEW {{.Name}}_load AS
SELECT {{.Key}} interval_start, interval_end, complete, total_wh,
       round(total_wh * 3.6 / extract(epoch FROM interval_end - interval_start)::numeric, 3)::float8 AS load_kw,
       total_varh,
       round(abs(total_wh) / nullif(sqrt(total_wh::numeric ^ 2 + total_varh::numeric ^ 2), 0), 4)::float8
           AS power_factor,
       CASE WHEN complete THEN (10000 * included_count / enrolled_count)::float8 / 100 END AS coverage_percent,
       expected_count, withheld_count, pending_count
FROM (
    SELECT {{.Key}} interval_start, interval_end, count(total_wh) = count(*) AS complete,
           CASE WHEN count(total_wh) = count(*) THEN sum(total_wh)::bigint END AS total_wh,
           CASE WHEN count(total_varh) = count(*) THEN sum(total_varh)::bigint END AS total_varh,
           sum(included_count) AS included_count, sum(enrolled_count) AS enrolled_count, count(*) AS expected_count,
           count(*) FILTER (WHERE status = 'withheld') AS withheld_count,
           count(*) FILTER (WHERE status = 'pending') AS pending_count
    FROM neighborhood_load
    GROUP BY {{.Key}} interval_start, interval_end
) AS sums;
COMMENT ON VIEW {{.Name}}_load IS 'The sum of each interval. It is null unless every total in it is published.';
{{end}}

CREATE VIEW feeder_days AS
SELECT feeder, day, complete, CASE WHEN complete THEN total_wh END AS total_wh,
       CASE WHEN complete THEN peak_kw END AS peak_kw, CASE WHEN complete THEN total_varh END AS total_varh,
       CASE WHEN complete THEN min_coverage_percent END AS min_coverage_percent, withheld_count, pending_count
FROM (
    SELECT feeder, interval_start::date AS day,
           bool_and(complete) AND max(interval_end) - min(interval_start) = sum(interval_end - interval_start)
               AND min(interval_start - (interval_end - interval_start))::date < interval_start::date
               AND max(interval_end)::date > interval_start::date AS complete,
           sum(total_wh)::bigint AS total_wh, max(load_kw) AS peak_kw,
           CASE WHEN count(total_varh) = count(*) THEN sum(total_varh)::bigint END AS total_varh,
           min(coverage_percent) AS min_coverage_percent,
           sum(withheld_count)::bigint AS withheld_count, sum(pending_count)::bigint AS pending_count
    FROM feeder_load
    GROUP BY feeder, interval_start::date
) AS sums;
COMMENT ON VIEW feeder_days IS 'Days in the session''s time zone. A day is null unless all its intervals are complete.';

CREATE VIEW feeder_subtotals AS
SELECT feeder, interval_start, interval_end, subtotals_by, label, split_count = expected_count AS complete,
       CASE WHEN split_count = expected_count THEN sums.total_wh END AS total_wh, expected_count, split_count
FROM (
    SELECT feeder, interval_start, interval_end, subtotals_by, label, sum(total_wh)::bigint AS total_wh
    FROM subtotals
    GROUP BY feeder, interval_start, interval_end, subtotals_by, label
) AS sums
JOIN (
    SELECT feeder, interval_start, subtotals_by, count(subtotal_1_wh) AS split_count,
           sum(count(*)) OVER (PARTITION BY feeder, interval_start)::bigint AS expected_count
    FROM (
        SELECT feeder, interval_start, subtotals_by, subtotal_1_wh FROM totals
        UNION ALL
        SELECT feeder, interval_start, NULL, NULL FROM pending
    ) AS expected
    GROUP BY feeder, interval_start, subtotals_by
) AS counts USING (feeder, interval_start, subtotals_by);
COMMENT ON VIEW feeder_subtotals IS 'The sum of each label. It is null unless every total of the feeder has subtotals.';
