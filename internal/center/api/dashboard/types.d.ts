// The fields of ../openapi.yaml that the dashboard uses.

/** Defined by static/uplot/uPlot.iife.min.js. */
declare const uPlot: typeof import("uplot");

interface Site {
  name: string;
  feeder: string;
  substation: string;
}

interface Neighborhood extends Site {
  id: string;
  sites: Site[];
  first_interval_start?: string;
  last_interval_end?: string;
}

interface Limits {
  start: string;
  min_included: number;
  max_missing_permille: number;
}

interface Thresholds {
  neighborhood: string;
  cutoff_ms: number;
  deadline_ms: number;
  limits: Limits[];
}

/** Maps the ID of a neighborhood to its entry. */
type Directory = Map<string, Neighborhood & Thresholds>;

interface Meter {
  id: string;
  state: string;
  remedy: string;
  neighborhood: string;
  last_report_start?: string;
  missed_count: number;
  enrollments: { neighborhood: string; start: string; end?: string }[];
  recent_totals: MeterTotal[];
}

interface MeterTotal extends Pick<Total, "neighborhood" | "interval_start" | "status" | "reason" | "final"> {
  participation: "included" | "reported" | "missing" | "unknown";
}

interface Collector {
  mesh: string;
  prefix: string;
  meter_count: number;
  report_count: number;
  reports_per_second: number;
  limited: boolean;
  withheld_count: number;
  round_trip_ms: number;
  completion_ms: number;
  deadline_ms: number;
  state: string;
  interval_count: number;
  late_count: number;
}

interface FeederLoad {
  feeder: string;
  state: "overloaded" | "incomplete" | "high" | "normal" | "unrated";
  interval_start?: string;
  load_kw: number | null;
  rating_kw: number | null;
  loading_percent: number | null;
  incomplete_count: number;
}

interface Overdue {
  neighborhood: string;
  interval_count: number;
  oldest_interval_start: string;
  reason: string;
}

interface Finding {
  kind: string;
  subject: string;
  detail: string;
  remedy: string;
  meters?: string[];
  kind_count: number;
  kind_meter_count: number;
}

interface Total extends Site {
  neighborhood: string;
  interval_start: string;
  interval_end: string;
  status: "published" | "withheld" | "pending";
  reason: string;
  total_wh: number | null;
  included_count: number;
  reported_count: number | null;
  enrolled_count: number;
  final: boolean;
  settled_at?: string;
  power_factor?: number;
  no_supply_count?: number;
  supply_outage?: boolean;
  subtotals?: { label: string; total_wh: number | null }[];
  subtotals_by?: string;
  subtotals_reason?: string;
}

interface PhaseRollup extends Rollup {
  label: string;
  unsplit_count: number;
}

type TotalState = Total["status"] | "near-limit" | "provisional" | "overdue";

/** A total with what follows from the thresholds of its own neighborhood. */
interface AssessedTotal extends Total {
  thresholds: Thresholds;
  /** Those of the total's interval. */
  limits: Limits | undefined;
  state: TotalState;
  /** The total became final after its deadline, or is past it and not final. */
  isLate: boolean;
  /** The highest number of missing meters with which it is published. */
  permittedCount: number | null;
  /** Null if the reports were never counted. */
  dropoutPercent: number | null;
  /** Null unless it is published. */
  latencySeconds: number | null;
}

interface Rollup {
  neighborhood: string;
  final: boolean;
  period_start: string;
  period_end: string;
  complete: boolean;
  coverage_percent: number;
  published_wh: number | null;
  expected_count: number;
  withheld_count: number;
  provisional_count: number;
  pending_count: number;
  included_count: number;
  enrolled_count: number;
}

interface FogNode {
  node: number;
  name: string;
  failure_domain: string;
  state: string;
  version: string;
  last_contact?: string;
  neighborhoods: string[];
  member_count: number;
  leader_count: number;
}

interface Info {
  now: string;
  interval_ms: number;
  cutoff_ms: number;
  deadline_ms: number;
  latest_interval_start: string;
  feed_cursor: string;
  scopes: string[];
  reasons: Record<string, string>;
  remedies: Record<string, string>;
}

/** The neighborhoods whose load curve is shown. */
interface Group {
  kind: "fleet" | "substation" | "feeder" | "neighborhood";
  name: string;
}
