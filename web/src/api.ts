// What the server answers, as far as the page uses it. docs/http-api.md has the whole of it.
import { apiUrl, Url } from "./fetching";
import { Place } from "./place";
import { Fields } from "./route";

export interface Rows<Row> {
  rows: Row[];
  doubt: string | null;
}

export interface Run {
  run: string;
  id: string;
  selector: string;
  started: string;
  nodes: number;
  state: "open" | "ended" | "failed";
  note: string | null;
  barriers: string[];
}

export type CauseKind = "op" | "message" | "relay";

export interface Culprit {
  kind: CauseKind;
  node: number;
  op: string | null;
  excess_ns: number;
}

export interface Cause extends Culprit {
  host: string | null;
  duration_ns: number;
  typical_ns: number;
  link: number | null;
}

export interface Bucket {
  first: number;
  last: number;
  saved: number;
  dropped: number;
  pending: number;
  slow: number;
  reason?: string | null;
}

export interface SavedBucket extends Bucket {
  mean_ns: number;
  max_ns: number;
  slowest: number;
  at_ns: number;
  cause: Culprit | null;
}

export const isSaved = (bucket: Bucket): bucket is SavedBucket => bucket.saved > 0;

export interface Overview {
  first: number | null;
  last: number | null;
  from: number | null;
  to: number | null;
  width: number;
  usual_ns: number | null;
  saved: number;
  dropped: number;
  pending: number;
  doubt: string | null;
  buckets: Bucket[];
}

export interface SlowStep {
  generation: number;
  duration_ns: number;
  usual_ns: number | null;
  cause: Cause | null;
}

/** A node, a host, or an op, with the time that it cost. */
export interface Blamed {
  node?: number;
  host?: string | null;
  nodes?: string;
  kind?: CauseKind;
  op?: string | null;
  source?: string | null;
  lost_ns: number;
  steps: number;
  of_steps: number;
  share: number;
  pattern: "always" | "recurring" | "one-off";
  worst: Culprit & { generation: number };
}

export interface Heatmap {
  columns: { first: number; last: number }[];
  rows: { node: number; host: string | null; cells: number[] }[];
  others: { nodes: number; cells: number[] };
}

export interface Stall {
  kind: CauseKind;
  node: number;
  duration_ns: number;
}

export interface Link {
  node: number;
  op: string;
  source?: string;
  duration_ns: number;
  typical_ns: number | null;
  unusual: boolean;
  delayed_by: "event" | "message" | "worker" | "spawn" | "barrier" | "start" | "folded";
  wait_ns: number;
  crossed?: { barrier: string; generation: number };
  stalls?: Stall[];
}

export interface ChainEnd {
  fold: { links: number; total_ns: number } | null;
  continues_in: number | null;
}

export interface SavedRecord extends ChainEnd {
  state: "saved";
  generation: number;
  cause: Cause | null;
  chain: Link[];
  other_chains: Link[][];
  other_chain_ends: ChainEnd[];
}

export interface Explanation {
  headline: string;
  last: string;
  cause: string;
  notes: string[];
  shown: number[][];
  record: SavedRecord | { state: "dropped" | "pending"; generation: number };
}

export interface Change {
  before_ns: number;
  after_ns: number;
  change_ns: number;
}

export interface Side {
  saved: number;
  mean_step_ns: number | null;
  slow_steps: number;
}

export interface Comparison {
  doubt: string | null;
  before: Side;
  after: Side;
  change_ns: number | null;
  ops: (Change & { kind: CauseKind; op: string | null; source: string | null })[];
  nodes: (Change & { node: number; host: string | null })[];
}

function ofBarrier<Answer>(place: Place, rest: (string | number)[], fields?: Fields): Url<Answer> {
  const { run, barrier } = place;
  // A browser would read these two names as steps up the path.
  return [run, barrier].some((name) => name === "." || name === "..")
    ? apiUrl(["runs", "-", "barriers", "-", ...rest], { ...fields, run, barrier })
    : apiUrl(["runs", run, "barriers", barrier, ...rest], fields);
}

export const api = {
  runs: (): Url<Rows<Run>> => apiUrl(["runs"]),
  overview: (place: Place, fields: Fields): Url<Overview> => ofBarrier(place, ["overview"], fields),
  heatmap: (place: Place, fields: Fields): Url<Heatmap> => ofBarrier(place, ["heatmap"], fields),
  compare: (place: Place, fields: Fields): Url<Comparison> => ofBarrier(place, ["compare"], fields),
  download: (place: Place, fields: Fields): string => ofBarrier(place, ["export"], fields),
  slowSteps: (place: Place, fields: Fields): Url<Rows<SlowStep>> =>
    ofBarrier(place, ["top"], { ...fields, by: "step" }),
  blamed: (place: Place, by: string, fields: Fields): Url<Rows<Blamed>> =>
    ofBarrier(place, ["top"], { ...fields, by }),
  explanation: (place: Place, generation: number): Url<Explanation> =>
    ofBarrier(place, ["generations", generation, "explanation"]),
  slowNeighbour: (
    place: Place,
    generation: number,
    side: "next" | "previous",
  ): Url<{ generation: number | null }> =>
    ofBarrier(place, ["generations", generation, `${side}-slow`]),
};
