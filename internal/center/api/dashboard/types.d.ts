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
}

/** Maps the ID of a neighborhood to its name. */
type Names = Map<string, string>;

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
  settled_at?: string;
}

interface Rollup {
  period_start: string;
  period_end: string;
  complete: boolean;
  coverage_percent: number;
  published_wh: number | null;
  expected_count: number;
  withheld_count: number;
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
