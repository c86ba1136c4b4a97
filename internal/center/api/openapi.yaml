openapi: 3.0.3
info:
  title: fogsum totals API
  version: "1"
  description: |
    Exact neighborhood electricity totals. Every center node gives the same answers
    and accepts the same cursors: after status 429 or 503, try another node.
    A missing number is null, never zero. An unknown parameter is an error.
    Within version 1, responses may gain fields and reasons.
    If a request fails after status 200, the response is aborted and does not end normally.
servers:
  - url: /
security:
  - token: []
paths:
  /v1/totals:
    get:
      operationId: listTotals
      summary: One row for each selected neighborhood and interval
      description: |
        Needs the scope `totals`. Rows are in order of interval, then of neighborhood
        number. They run from a neighborhood's first interval to its last, or to the open one.
      parameters:
        - $ref: "#/components/parameters/neighborhood"
        - $ref: "#/components/parameters/feeder"
        - $ref: "#/components/parameters/substation"
        - $ref: "#/components/parameters/time_zone"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/provisional"
        - $ref: "#/components/parameters/included"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - name: format
          in: query
          description: Only json is paged. espi (Green Button) omits withheld and pending intervals.
          schema: {type: string, enum: [json, table, csv, jsonl, parquet, espi], default: json}
      responses:
        "200":
          description: A page, or an export of the whole range.
          content:
            application/json: {schema: {$ref: "#/components/schemas/TotalPage"}}
            text/plain: {}
            text/csv: {}
            application/jsonl: {}
            application/vnd.apache.parquet: {}
            application/atom+xml: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/rollups:
    get:
      operationId: listRollups
      summary: Sums of published totals by period and group
      description: |
        Needs the scope `totals`. The range is extended to whole periods, and an interval
        belongs to the period in which it starts. A page ends with the period that brings
        it to `limit` rows. A request cannot select a part of a group.
      parameters:
        - $ref: "#/components/parameters/neighborhood"
        - $ref: "#/components/parameters/feeder"
        - $ref: "#/components/parameters/substation"
        - $ref: "#/components/parameters/time_zone"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
        - $ref: "#/components/parameters/provisional"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/cursor"
        - {name: period, in: query, schema: {type: string, enum: [interval, hour, day, month], default: interval}}
        - {name: group_by, in: query, schema: {type: string, enum: [neighborhood, feeder, substation, fleet], default: neighborhood}}
        - {name: subtotals, in: query, description: Splits each row into one for each label of this kind., schema: {type: string, enum: [none, phase, tariff_class], default: none}}
        - {name: missing, in: query, description: Whether to list the gaps., schema: {type: boolean, default: true}}
        - {name: format, in: query, schema: {type: string, enum: [json, table, csv, jsonl, parquet], default: json}}
      responses:
        "200":
          description: A page, or an export of the whole range.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Rollup"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
            text/plain: {}
            text/csv: {}
            application/jsonl: {}
            application/vnd.apache.parquet: {}
        default: {$ref: "#/components/responses/Error"}
  /v1/feed:
    get:
      operationId: readFeed
      summary: Final totals in commit order
      description: |
        Needs the scope `totals`. Passing each `next_cursor` to the next request, on any
        node, yields every outcome exactly once. Without a cursor the feed starts at the
        first outcome; `feed_cursor` of /v1/info skips the past. After the center is
        restored from a backup, earlier cursors get status 410.
      parameters:
        - $ref: "#/components/parameters/cursor"
        - $ref: "#/components/parameters/limit"
        - $ref: "#/components/parameters/included"
        - name: wait
          in: query
          description: How long to wait for an outcome before returning an empty page, up to 30s.
          schema: {type: string, default: 0s, example: 10s}
      responses:
        "200":
          description: The outcomes after the cursor.
          content:
            application/json: {schema: {$ref: "#/components/schemas/TotalPage"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/neighborhoods:
    get:
      operationId: listNeighborhoods
      summary: Every neighborhood, in one page
      description: Needs the scope `totals`.
      responses:
        "200":
          description: The directory.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Neighborhood"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Error"}
  /v1/fog-nodes:
    get:
      operationId: listFogNodes
      summary: The state of every fog node, in one page
      description: Needs the scope `health`.
      responses:
        "200":
          description: The fog nodes.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/FogNode"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Error"}
  /v1/overdue:
    get:
      operationId: listOverdue
      summary: The neighborhoods with totals pending past their deadline
      description: Needs the scope `totals`. A provisional total is not overdue.
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Overdue"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Error"}
  /v1/provisional:
    get:
      operationId: listProvisional
      summary: The neighborhoods with totals that are withheld provisionally, of any interval
      description: Needs the scope `totals`.
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Overdue"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Error"}
  /v1/feeders:
    get:
      operationId: listFeederLoads
      summary: Each feeder's highest load against its rating, the most urgent first
      description: Needs the scope `totals`. Without `to`, a feeder's range ends with the latest interval whose deadline has passed on each of its meshes.
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/to"
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/FeederLoad"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Error"}
  /v1/findings:
    get:
      operationId: listFindings
      summary: Up to 100 findings of each kind, as in fogsum status
      description: Needs the scope `health`, and `meters` to name meters.
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Finding"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Error"}
  /v1/thresholds:
    get:
      operationId: listThresholds
      summary: The cutoff, deadline and privacy floor of every neighborhood
      description: Needs the scope `totals`.
      parameters:
        - name: from
          in: query
          description: The limits cover at least the intervals from this time on. The default is the latest closed interval.
          schema: {type: string, format: date-time}
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Thresholds"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Error"}
  /v1/collectors:
    get:
      operationId: listCollectors
      summary: The measured rate of every collector, and how close its totals came to the deadline
      description: Needs the scope `health`. A collector without a recent measurement is absent.
      responses:
        "200":
          description: One page.
          content:
            application/json:
              schema:
                type: object
                required: [rows, next_cursor]
                properties:
                  rows: {type: array, items: {$ref: "#/components/schemas/Collector"}}
                  next_cursor: {$ref: "#/components/schemas/NextCursor"}
        default: {$ref: "#/components/responses/Error"}
  /v1/meter:
    get:
      operationId: findMeter
      summary: One meter's state, enrollments and recent totals
      description: Needs the scope `meters`. The status is 404 if the meter has never been enrolled.
      parameters:
        - {name: id, in: query, required: true, description: The exact ID., schema: {type: string}}
      responses:
        "200":
          description: The meter.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Meter"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/info:
    get:
      operationId: getInfo
      summary: The deployment, the center's clock and the token's scopes
      responses:
        "200":
          description: The deployment.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Info"}}
        default: {$ref: "#/components/responses/Error"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    neighborhood:
      name: neighborhood
      in: query
      description: An ID, or any past or present name. The request selects the union of its neighborhoods, feeders and substations, or without any, the fleet.
      schema: {type: array, items: {type: string}}
    feeder:
      name: feeder
      in: query
      description: Selects each neighborhood for the intervals in which it was on the feeder, under any of the feeder's names.
      schema: {type: array, items: {type: string}}
    time_zone:
      name: time_zone
      in: query
      description: An IANA name, for the periods of roll-ups and the LocalTimeParameters of espi.
      schema: {type: string, default: UTC}
    substation:
      name: substation
      in: query
      description: Selects each neighborhood for the intervals in which it was at the substation.
      schema: {type: array, items: {type: string}}
    from:
      name: from
      in: query
      description: The request selects the intervals that overlap [from, to). Without from, only the last.
      schema: {type: string, format: date-time}
    to:
      name: to
      in: query
      description: The default is the latest close.
      schema: {type: string, format: date-time}
    provisional:
      name: provisional
      in: query
      description: |
        If true, a total that may still be published when its meters return, or its roster is extended, is
        withheld with final false. If false, it is pending with the reason below_floor, no_roster or untested, and
        every withheld row is final.
      schema: {type: boolean, default: false}
    included:
      name: included
      in: query
      description: List the included and the missing meters. Needs the scope `meters`, and the format json, jsonl or parquet.
      schema: {type: boolean, default: false}
    limit:
      name: limit
      in: query
      description: Rows in a page. A page has at most 5,000 in the feed, and 500 with included meters.
      schema: {type: integer, minimum: 1, maximum: 50000, default: 5000}
    cursor:
      name: cursor
      in: query
      description: The previous page's next_cursor. Repeat the other parameters.
      schema: {type: string}
  responses:
    Error:
      description: |
        400 invalid_parameter, 401 unauthenticated, 403 missing_scope, 404 not_found,
        410 cursor_expired or history_deleted, 429 too_many_requests, 500 internal or 503 unavailable.
      content:
        application/json:
          schema:
            type: object
            required: [code, message]
            properties:
              code:
                type: string
                enum: [invalid_parameter, unauthenticated, missing_scope, not_found, cursor_expired, too_many_requests, internal, unavailable]
              message: {type: string}
  schemas:
    NextCursor:
      type: string
      description: Empty on the last page of a range, and never in the feed.
    Reason:
      type: string
      description: Empty if published. The next five are withheld, and the rest pending. A provisional total is withheld with too_few_meters, dropout, no_roster or untested. Later releases may add reasons.
      x-extensible-enum: ["", too_few_meters, dropout, undecodable, data_lost, expired, open, collecting, recovering, no_leader, no_roster, restore_hold, below_floor, no_majority, untested]
    TotalPage:
      type: object
      required: [rows, next_cursor]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/Total"}}
        next_cursor: {$ref: "#/components/schemas/NextCursor"}
    Total:
      type: object
      required: [neighborhood, feeder, interval, interval_start, interval_end, status, reason, total_wh, included_count, reported_count, enrolled_count, included_hash, signature, name, substation, coverage_percent, final, closing]
      properties:
        neighborhood: {type: string, description: The permanent ID.}
        name: {type: string, description: The name in this interval. Not signed.}
        feeder: {type: string, description: The feeder in this interval. Not signed.}
        substation: {type: string, description: The substation in this interval. Not signed.}
        coverage_percent: {type: number, description: "included_count as a percentage of enrolled_count, rounded down."}
        interval: {type: integer, format: int64, description: Intervals since the Unix epoch.}
        interval_start: {type: string, format: date-time}
        interval_end: {type: string, format: date-time}
        status: {type: string, enum: [published, withheld, pending]}
        reason: {$ref: "#/components/schemas/Reason"}
        final: {type: boolean, description: The row is signed and will never change.}
        closing: {type: boolean, description: This is the last interval of a closed neighborhood. Not signed.}
        total_wh: {type: integer, format: int64, nullable: true, description: Net energy; negative for a net export. Null unless published.}
        included_count: {type: integer, description: The number of readings in total_wh.}
        reported_count: {type: integer, nullable: true, description: "The number of meters that reported in time, or so far if provisional. Null while pending."}
        enrolled_count: {type: integer}
        settled_at: {type: string, format: date-time, description: "When the row became final, by the center's clock. Not signed. Absent until then."}
        included_hash: {type: string, pattern: "^([0-9a-f]{64})?$", description: Empty unless published.}
        signature: {type: string, pattern: "^([0-9a-f]{128})?$", description: Ed25519. Empty unless final.}
        included: {type: array, items: {type: string}, description: Meter IDs; on request and if published.}
        missing_meters: {type: array, items: {type: string}, description: "Enrolled meters that did not report; on request, also if withheld. Not signed."}
        included_salt: {type: string, pattern: "^[0-9a-f]{32}$"}
        subtotals: {type: array, minItems: 2, maxItems: 3, items: {$ref: "#/components/schemas/Subtotal"}, description: "Ascending by label. Present if the total is published and its neighborhood has labels."}
        subtotals_by: {type: string, enum: [phase, tariff_class]}
        subtotals_reason: {type: string, enum: [dropout], description: "Present if one label had too few readings, so that only the total was released."}
        subtotals_signature: {type: string, pattern: "^[0-9a-f]{128}$", description: "Ed25519, over the subtotals and the total."}
        total_varh: {type: integer, format: int64, description: "Net reactive energy of the included meters; positive for an inductive load. Present if the total is published and its neighborhood has reactive energy."}
        power_factor: {type: number, minimum: 0, maximum: 1, description: "abs(total_wh) / sqrt(total_wh^2 + total_varh^2), to four decimals. Absent without total_varh, or if both are 0."}
        reactive_signature: {type: string, pattern: "^[0-9a-f]{128}$", description: "Ed25519, over total_varh and the total."}
        no_supply_count: {type: integer, minimum: 1, description: "Missing meters that have stated a loss of supply, and have no reading. Advisory and not signed. Present only in a provisional row."}
        supply_outage: {type: boolean, enum: [true], description: "Present if the meters of no_supply_count alone put the total below its floor, so that waiting will not help. Advisory and not signed."}
    Subtotal:
      type: object
      required: [label, total_wh, included_count, enrolled_count]
      properties:
        label: {type: string, description: "A phase (A, B or C) or a tariff class."}
        total_wh: {type: integer, format: int64, nullable: true, description: Null if the row has a subtotals_reason.}
        included_count: {type: integer, description: The number of the total's readings that have this label.}
        enrolled_count: {type: integer}
    Rollup:
      type: object
      required: [neighborhood, feeder, period_start, period_end, interval_count, complete, total_wh, published_wh, expected_count, published_count, withheld_count, pending_count, included_count, enrolled_count, missing, name, substation, coverage_percent, provisional_count, final, label, unsplit_count, average_kw, peak_kw, min_kw, peak_coverage_percent]
      properties:
        neighborhood: {type: string, description: Empty unless grouped by neighborhood.}
        name: {type: string, description: The neighborhood's last name in the period.}
        feeder: {type: string, description: Empty for a substation or the fleet.}
        substation: {type: string, description: Empty for a feeder or the fleet.}
        coverage_percent: {type: number, description: "The percentage of the period's readings in published_wh, rounded down. Those of withheld and pending totals count as missing."}
        period_start: {type: string, format: date-time}
        period_end: {type: string, format: date-time}
        interval_count: {type: integer, description: "92, 96 or 100 for a local day of 15-minute intervals."}
        complete: {type: boolean, description: "Every total is published, and no neighborhood can still join the group in the period. The totals may still lack meters: see coverage_percent."}
        total_wh: {type: integer, format: int64, nullable: true, description: Null unless complete.}
        published_wh: {type: integer, format: int64, nullable: true, description: The sum of the published totals. Null if there is none.}
        average_kw: {type: number, nullable: true, description: published_wh over the duration of the intervals that have a published total.}
        peak_kw: {type: number, nullable: true, description: "The highest mean power of one such interval. Like published_wh, it omits the totals that are not published."}
        min_kw: {type: number, nullable: true, description: "The lowest, which is negative for a net export."}
        peak_start: {type: string, format: date-time, description: The start of the first interval with peak_kw. Absent if that is null.}
        peak_coverage_percent: {type: number, nullable: true, description: The coverage_percent of that interval.}
        expected_count: {type: integer, format: int64, description: The sum of the next three counts.}
        published_count: {type: integer, format: int64}
        withheld_count: {type: integer, format: int64}
        provisional_count: {type: integer, format: int64, description: The part of withheld_count that is not final.}
        final: {type: boolean, description: "Every total is final, so the sums will not change."}
        label: {type: string, description: "Empty without the parameter subtotals, and in the row of the totals that lack them. The sums, included_count and enrolled_count of a group's rows add up to those of the group."}
        unsplit_count: {type: integer, format: int64, description: "The group's published totals that lack the requested subtotals. A row is complete only if this is 0."}
        reactive_count: {type: integer, format: int64, description: "The published totals that have reactive energy. This and the next three fields are absent if there is none, and with the parameter subtotals."}
        published_varh: {type: integer, format: int64, description: The reactive energy of those totals.}
        power_factor: {type: number, minimum: 0, maximum: 1, description: That of the net energies of those totals alone.}
        total_varh: {type: integer, format: int64, description: "Present if the row is complete, and each of its totals has reactive energy."}
        pending_count: {type: integer, format: int64, description: Includes the period's future intervals.}
        included_count: {type: integer, format: int64, description: Summed over the published totals.}
        enrolled_count: {type: integer, format: int64, description: Summed over the published totals.}
        missing: {type: array, nullable: true, items: {$ref: "#/components/schemas/Gap"}, description: Null only with missing=false.}
    Gap:
      type: object
      required: [neighborhood, start, end, status, reason, final]
      properties:
        neighborhood: {type: string}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
        status: {type: string, enum: [withheld, pending, unenrolled], description: unenrolled precedes the neighborhood's first interval or follows its last.}
        final: {type: boolean, description: The gap will never be filled.}
        reason: {$ref: "#/components/schemas/Reason"}
    Neighborhood:
      type: object
      required: [id, name, feeder, substation, sites]
      properties:
        id: {type: string}
        name: {type: string}
        feeder: {type: string}
        substation: {type: string}
        sites: {type: array, items: {$ref: "#/components/schemas/Site"}, description: "Past, current and scheduled."}
        last_interval_end: {type: string, format: date-time, description: Absent unless a closure is applied.}
        first_interval_start: {type: string, format: date-time, description: Absent without a roster.}
        closures: {type: array, items: {$ref: "#/components/schemas/Closure"}, description: Absent unless it has opened again.}
    Closure:
      type: object
      required: [start, end]
      properties:
        start: {type: string, format: date-time}
        end: {type: string, format: date-time}
    Site:
      type: object
      required: [name, feeder, substation]
      properties:
        start: {type: string, format: date-time, description: Absent for the first site.}
        name: {type: string}
        feeder: {type: string}
        substation: {type: string}
    Overdue:
      type: object
      required: [neighborhood, interval_count, oldest_interval_start, reason]
      properties:
        neighborhood: {type: string}
        interval_count: {type: integer}
        oldest_interval_start: {type: string, format: date-time}
        reason: {$ref: "#/components/schemas/Reason"}
    FeederLoad:
      type: object
      required: [feeder, state, load_kw, rating_kw, loading_percent, coverage_percent, interval_count, overloaded_count, incomplete_count]
      properties:
        feeder: {type: string, description: Its name in the last interval of the range.}
        state: {type: string, enum: [overloaded, incomplete, high, normal, unrated], description: "The first that holds for any interval. high begins at 80% of the rating."}
        interval_start: {type: string, format: date-time, description: "The interval with the highest loading, which the next four fields describe. An incomplete one counts only from 80% on. Absent if none counts."}
        load_kw: {type: number, nullable: true, description: Negative for a net export.}
        rating_kw: {type: number, nullable: true, description: "If no interval counts, that of the last."}
        loading_percent: {type: number, nullable: true, description: The magnitude of load_kw against rating_kw.}
        coverage_percent: {type: number, nullable: true}
        interval_count: {type: integer, description: The intervals in which the feeder has a neighborhood.}
        overloaded_count: {type: integer, description: Those in which its published totals exceed its rating.}
        incomplete_count: {type: integer, description: Those in which a total is withheld or pending.}
    Finding:
      type: object
      required: [kind, subject, detail, remedy, kind_count, kind_meter_count]
      properties:
        kind: {type: string}
        subject: {type: string, description: "A neighborhood's ID, or the name of a node or substation."}
        detail: {type: string}
        remedy: {type: string}
        meters: {type: array, items: {type: string}, description: Only with the scope meters.}
        kind_count: {type: integer, description: "The number of findings of this kind, including unlisted ones."}
        kind_meter_count: {type: integer, description: The number of meters that all those findings name.}
    Thresholds:
      type: object
      required: [neighborhood, cutoff_ms, deadline_ms, limits]
      properties:
        neighborhood: {type: string}
        cutoff_ms: {type: number, description: The current one of the neighborhood's mesh.}
        deadline_ms: {type: number, description: The current one of the neighborhood's mesh.}
        limits: {type: array, items: {$ref: "#/components/schemas/Limits"}, description: In order of time. Each applies until the next.}
    Limits:
      type: object
      description: A total needs min_included meters, and may lack at most max_missing_permille thousandths of the enrolled ones.
      required: [start, min_included, max_missing_permille]
      properties:
        start: {type: string, format: date-time}
        min_included: {type: integer}
        max_missing_permille: {type: integer}
    Collector:
      type: object
      required: [mesh, prefix, state, interval_start, meter_count, report_count, reports_per_second, limited, round_trip_ms, interval_count, late_count, withheld_count, completion_ms, deadline_ms]
      properties:
        mesh: {type: string}
        prefix: {type: string, description: "The source prefix of its meters, nat, or ::/0 for the prefixes with fewer than 5 meters each. Empty if no collector of the mesh is known."}
        state: {type: string, enum: [on_time, close, withheld, late], description: close begins at 80% of the deadline.}
        interval_start: {type: string, format: date-time, description: "The latest interval, which the next five fields describe."}
        meter_count: {type: integer}
        report_count: {type: integer, description: The reports of that interval which arrived. Zero also if the interval was not measured.}
        reports_per_second: {type: number, description: The highest rate at which they arrived.}
        limited: {type: boolean, description: The link was at its capacity. Otherwise that rate is only the demand.}
        round_trip_ms: {type: integer}
        interval_count: {type: integer, description: The number of recent intervals that the next three fields cover.}
        withheld_count: {type: integer, description: The number of them with a provisional total.}
        late_count: {type: integer, description: The number of them that missed the deadline.}
        completion_ms: {type: integer, description: The longest time from a close to the last total. A lower bound if a total was still missing.}
        deadline_ms: {type: integer, description: That of the mesh.}
    Meter:
      type: object
      required: [id, state, remedy, neighborhood, missed_count, enrollments, recent_totals]
      properties:
        id: {type: string}
        state: {type: string, x-extensible-enum: [scheduled, enrolled, reporting, silent, quarantined, retired]}
        remedy: {type: string, description: Empty unless the meter needs attention.}
        neighborhood: {type: string, description: "The current one, or else the last or the first."}
        last_report_start: {type: string, format: date-time, description: The start of the last interval that counts its report. Absent if there is none.}
        missed_count: {type: integer, description: The number of later totals that lack its report.}
        enrollments: {type: array, items: {$ref: "#/components/schemas/Enrollment"}, description: "Past, current and scheduled."}
        recent_totals: {type: array, items: {$ref: "#/components/schemas/MeterTotal"}, description: "The last day of closed intervals of its enrollments (96 by default), in order of time."}
    Enrollment:
      type: object
      required: [neighborhood, start]
      properties:
        neighborhood: {type: string}
        start: {type: string, format: date-time}
        end: {type: string, format: date-time, description: Absent if no end is scheduled.}
    MeterTotal:
      type: object
      required: [neighborhood, interval_start, status, reason, final, participation]
      properties:
        neighborhood: {type: string}
        interval_start: {type: string, format: date-time}
        status: {type: string, enum: [published, withheld, pending]}
        reason: {$ref: "#/components/schemas/Reason"}
        final: {type: boolean}
        participation:
          type: string
          enum: [included, reported, missing, unknown]
          description: included means that the published total contains its reading, and reported that it reported for a total that is not published.
    FogNode:
      type: object
      required: [node, name, failure_domain, state, neighborhoods, member_count, leader_count, version]
      properties:
        node: {type: integer, format: int64}
        name: {type: string}
        failure_domain: {type: string}
        state:
          type: string
          enum: [serving, degraded, down, idle, unregistered, unknown]
          description: A node is serving, degraded or down if it serves all, some or none of its neighborhoods. It is also down after two missed polls of the center. After a restart of the center, it is unknown until its first request.
        neighborhoods: {type: array, items: {type: string}}
        member_count: {type: integer}
        leader_count: {type: integer}
        version: {type: string}
        last_contact: {type: string, format: date-time, description: The last request to any center node. Absent if unknown.}
    Info:
      type: object
      required: [deployment_id, now, interval_ms, cutoff_ms, deadline_ms, latest_interval_start, feed_cursor, scopes, reasons, remedies]
      properties:
        deployment_id: {type: string}
        now: {type: string, format: date-time}
        interval_ms: {type: number}
        cutoff_ms: {type: number}
        deadline_ms: {type: number}
        latest_interval_start: {type: string, format: date-time, description: The start of the latest closed interval.}
        feed_cursor: {type: string}
        totals_from: {type: string, format: date-time, description: The retention has deleted the earlier totals. Absent until it has deleted any.}
        meter_lists_from: {type: string, format: date-time, description: The same for meter lists.}
        features: {type: array, items: {type: string, enum: [subtotals, reactive]}, description: "Those that a recent, current or scheduled roster asks for."}
        scopes: {type: array, items: {type: string, enum: [totals, meters, health]}}
        reasons: {type: object, additionalProperties: {type: string}, description: An explanation of each reason.}
        remedies: {type: object, additionalProperties: {type: string}, description: What an operator can do about each reason.}
