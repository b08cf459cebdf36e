// What the server answers, as far as the page uses it. docs/http-api.md has the whole of it.
import { apiUrl, Url } from "./fetching";
import { Place } from "./place";
import { Fields } from "./route";

export interface Rows<Row> {
  rows: Row[];
  doubt: string | null;
  /** A report holds no more of a ranking than this. */
  most_rows?: number;
  /** Of a ranking by cost: the delays that no node is charged for. */
  uncharged_ns?: number;
  /** Likewise: the generations that lost time and were not examined. */
  unexamined?: { generations: number; beyond_ns: number };
  /** Likewise, in a coupled job: which component sets the pace. */
  pace?: string;
}

/** Generations that were dropped. */
export interface Gap {
  barrier: string;
  first: number;
  last: number;
  reason: string;
}

export interface Run {
  run: string;
  id: string;
  selector: string;
  user: string | null;
  /** Its id in the batch system. */
  job: string | null;
  started: string;
  started_unix_ns: number;
  utc_offset_s: number;
  set_up_ns: number | null;
  nodes: number;
  state: "open" | "ended" | "incomplete" | "failed" | "silent";
  gaps?: Gap[];
  more_gaps?: boolean;
  mpi: boolean;
  note: string | null;
  barriers: string[];
  steps: boolean;
  /** Where several loops have steps, their names, with the one that lasted longest first. */
  loops?: string[];
  /** If it stood still when it was last heard of. */
  hang?: { summary: string; groups: { text: string }[] };
}

/** A silent run may be heard of again. */
export const mayGrow = (run: Run | undefined): boolean =>
  run?.state === "open" || run?.state === "silent";

/** The names that an MPI run's time steps are read by. */
export function loopsOf(run: Run | undefined): string[] {
  return run?.loops ?? (run?.steps ? ["step"] : []);
}

/** What can be read like a barrier: an MPI run's time steps too. */
export function barriersOf(run: Run | undefined): string[] {
  return [...new Set([...loopsOf(run), ...(run?.barriers ?? [])])];
}

/** What is compared with a run's barrier in another run. Main loops may differ in name. */
export function counterpart(run: Run | undefined, barrier: string, other: Run): string | undefined {
  const main = loopsOf(other)[0];
  if (main !== undefined && barrier === loopsOf(run)[0]) return main;
  return barrier !== main && barriersOf(other).includes(barrier) ? barrier : undefined;
}

/** A barrier of a run that has not ended. */
export interface BarrierStatus {
  kind: "barrier" | "hang";
  barrier?: string;
  state: "running" | "waiting" | "stalled" | "root_silent" | "unknown";
  text: string;
}

export type CauseKind = "op" | "message" | "relay" | "profiler" | "unknown";

export interface Culprit {
  kind: CauseKind;
  node: number;
  op: string | null;
  excess_ns: number;
  /** A record of format 1 has none. */
  scope?: "node" | "all" | "link";
}

export const isChargedToNode = ({ kind, scope }: Pick<Culprit, "kind" | "scope">): boolean =>
  (scope ?? "node") === "node" && kind !== "profiler" && kind !== "unknown";

export interface Cause extends Culprit {
  host: string | null;
  duration_ns: number;
  typical_ns: number;
  link: number | null;
  source: string | null;
  /** A record of format 1 has none of these three. */
  runs?: number;
  state?: "running" | "runnable" | "blocked" | "stopped" | null;
  stack?: { function: string; source: string | null }[];
  sampled_ns?: number;
  file?: string;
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
  live: boolean;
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
  cause: Culprit | null;
  /** If several ops of one routine together had more than `cause`. */
  leading_routine?: { routine: string; excess_ns: number; ops: number };
  /** Of all the ops of the routine that was asked about. */
  routine_excess_ns?: number;
}

export interface Phase {
  call: string;
  runs: number;
  duration_ns: number;
  usual_runs: number | null;
  usual_ns: number | null;
  grew: boolean;
  longest: SlowStep[];
}

export interface Phases {
  barrier: string;
  first: number;
  last: number;
  rows: Phase[];
}

/** Some steps' critical path, in five parts. */
export interface Column {
  first: number;
  last: number;
  from_ns: number;
  to_ns: number;
  work_ns: number;
  imbalance_ns: number | null;
  messages_ns: number;
  noise_ns: number;
  other_ns: number;
}

export interface OpTime {
  kind: CauseKind | "barrier" | "scheduling" | "folded";
  op: string | null;
  source: string | null;
  runs: number | null;
  path_ns: number;
  share: number;
  imbalance_ns: number | null;
  noise_ns: number;
}

export interface RoutineTime {
  kind: OpTime["kind"] | "routine" | "region";
  routine: string;
  callers: string[];
  path_ns: number;
  own_ns: number;
  paused_ns: number;
  estimated_ns: number;
  share: number;
  elapsed_ns: number;
  knows_callers: boolean;
  /** Of one step. */
  usual_ns?: number | null;
}

export interface NodeTime {
  node: number;
  host: string | null;
  last: number;
  path_ns: number;
  work_ns: number | null;
  wait_ns: number | null;
  off_cpu_ns: number | null;
}

export interface Component {
  component: string;
  ranks: string;
  steps: number | null;
  /** The barrier that was asked about is its own. */
  shown?: boolean;
}

export interface ComponentTime extends Component {
  work_ns: number | null;
  wait_ns: number | null;
  waits_for: { component: string; wait_ns: number }[];
  gain_ns: number | null;
  elapsed_ns: number;
}

export interface ProfileSummary {
  elapsed_ns: number;
  covered_ns: number;
  load_balance: number | null;
  parallel_efficiency: number | null;
}

/** A node, a host, or an op, with the time that it cost. */
export interface Blamed {
  node?: number;
  host?: string | null;
  /** In place of a host: the two ends of a slow link, of which either may be at fault. */
  hosts?: [string, string];
  nodes?: string;
  kind?: CauseKind;
  op?: string | null;
  source?: string | null;
  lost_ns: number;
  steps: number;
  /** Those of them whose own records name it. */
  named_steps?: number;
  of_steps: number;
  share: number;
  pattern: "always" | "recurring" | "one-off" | "drift";
  /** It is slow in its usual runs, and `worst` is the mean of those. */
  usual: boolean;
  worst: Culprit & { generation: number };
}

/** Pairs of hosts whose messages were slow. */
export interface SlowLinks
  extends Rows<{
    hosts: [string, string];
    /** The one at fault, if that is known. */
    host: string | null;
    lost_ns: number;
    share: number;
    first: number;
    last: number;
    worst: Culprit & { generation: number };
  }> {
  shared_host?: string;
}

export interface JobPhase {
  phase: "before_init" | "set_up" | "steps" | "after_steps";
  duration_ns: number | null;
  share: number | null;
  node: number | null;
  op: string | null;
  op_ns: number | null;
}

export interface SlowFile {
  file: string;
  nodes: string;
  lost_ns: number;
  share: number;
  steps: number;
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
  scope?: "node" | "all" | "link";
  duration_ns: number;
}

export interface Link {
  node: number;
  op: string;
  op_id: number;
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
  duration_ns: number;
  triggered_ns: number;
  cause: Cause | null;
  causes?: Cause[];
  /** Only an MPI program's time step has these two. */
  generations?: { barrier: string };
  unexplained_ns?: number;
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
  run: string;
  saved: number;
  mean_step_ns: number | null;
  slow_steps: number;
  spread_ns: number | null;
}

export interface Comparison {
  doubt: string | null;
  before: Side;
  after: Side;
  change_ns: number | null;
  pauses_change_ns: number;
  beyond_spread: boolean | null;
  differences: { kind: string; name: string | null; before: string | null; after: string | null }[];
  knows_settings: boolean;
  routines: (Change & Pick<RoutineTime, "routine" | "callers">)[];
  ops: (Change & Pick<OpTime, "kind" | "op" | "source"> & { before_op: string | null })[];
  nodes: (Change & { node: number; host: string | null })[];
}

/** A browser would read the names "." and ".." as steps up the path. */
function ofBarrier<Answer>(place: Place, rest: (string | number)[], asked?: Fields): Url<Answer> {
  const { run, barrier } = place;
  const fields = { ...asked, component: barrier === "step" ? place.component : null };
  return [run, barrier].some((name) => name === "." || name === "..")
    ? apiUrl(["runs", "-", "barriers", "-", ...rest], { ...fields, run, barrier })
    : apiUrl(["runs", run, "barriers", barrier, ...rest], fields);
}

export const api = {
  runs: (): Url<Rows<Run>> => apiUrl(["runs"]),
  status: (place: Place): Url<Rows<BarrierStatus>> => apiUrl(["runs", place.run, "status"]),
  overview: (place: Place, fields: Fields): Url<Overview> => ofBarrier(place, ["overview"], fields),
  heatmap: (place: Place, fields: Fields): Url<Heatmap> => ofBarrier(place, ["heatmap"], fields),
  compare: (place: Place, fields: Fields): Url<Comparison> =>
    ofBarrier(place, ["compare"], { ...fields, by: "routine" }),
  download: (place: Place, fields: Fields): string => ofBarrier(place, ["export"], fields),
  slowSteps: (place: Place, fields: Fields): Url<Rows<SlowStep>> =>
    ofBarrier(place, ["top"], { ...fields, by: "step" }),
  blamed: (place: Place, by: string, fields: Fields): Url<Rows<Blamed>> =>
    ofBarrier(place, ["top"], { ...fields, by }),
  slowLinks: (place: Place, fields: Fields): Url<SlowLinks> =>
    ofBarrier(place, ["top"], { ...fields, by: "link" }),
  slowFiles: (place: Place, fields: Fields): Url<Rows<SlowFile>> =>
    ofBarrier(place, ["top"], { ...fields, by: "file" }),
  breakdown: (place: Place, fields: Fields): Url<{ whole: Column | null; columns: Column[] }> =>
    ofBarrier(place, ["breakdown"], fields),
  opTimes: (place: Place, fields: Fields): Url<Rows<OpTime>> =>
    ofBarrier(place, ["profile"], { ...fields, by: "op" }),
  routineTimes: (place: Place, fields: Fields): Url<Rows<RoutineTime>> =>
    ofBarrier(place, ["profile"], { ...fields, by: "routine" }),
  stepRoutines: (place: Place, step: number): Url<Rows<RoutineTime>> =>
    ofBarrier(place, ["generations", step, "routines"]),
  nodeTimes: (place: Place, fields: Fields): Url<Rows<NodeTime>> =>
    ofBarrier(place, ["profile"], { ...fields, by: "node" }),
  components: (place: Place): Url<Rows<Component>> => ofBarrier(place, ["components"]),
  jobPhases: (place: Place): Url<Rows<JobPhase>> => ofBarrier(place, ["job"]),
  componentTimes: (place: Place, fields: Fields): Url<Rows<ComponentTime>> =>
    ofBarrier(place, ["profile"], { ...fields, by: "component" }),
  profileSummary: (place: Place, fields: Fields): Url<Rows<ProfileSummary>> =>
    ofBarrier(place, ["profile"], { ...fields, summary: "true" }),
  at: (place: Place, time: string): Url<{ generation: number; from_ns: number }> =>
    ofBarrier(place, ["at"], { time }),
  phases: (place: Place, step: number): Url<Phases> =>
    ofBarrier(place, ["generations", step, "phases"]),
  explanation: (place: Place, generation: number): Url<Explanation> =>
    ofBarrier(place, ["generations", generation, "explanation"]),
  slowNeighbour: (
    place: Place,
    generation: number,
    side: "next" | "previous",
  ): Url<{ generation: number | null }> =>
    ofBarrier(place, ["generations", generation, `${side}-slow`]),
};
