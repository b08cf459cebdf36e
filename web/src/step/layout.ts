// Where each link of a chain goes in the waterfall: its lane, its row and its stretch of time.
import { sum } from "d3-array";
import { Cause, Link } from "../api";

/** The links of a chain, and the part of the path that the record only sums up. */
export interface Path {
  readonly links: readonly Link[];
  readonly fold?: { readonly links: number; readonly total_ns: number } | null;
}

interface Placed {
  /** Nanoseconds from the left edge. A long fold takes less room than its time. */
  start: number;
  end: number;
  row: number;
}

export interface OpBar extends Placed {
  readonly kind: "op";
  readonly index: number;
  readonly link: Link;
}

export interface FoldBar extends Placed {
  readonly kind: "fold";
  readonly links: number;
  /** The time in its ops, as `lastin why` gives it, and the waits between them. */
  readonly total_ns: number;
  readonly wait_ns: number;
  /** The links that it hides, or none if the record does not list them. */
  readonly hidden: readonly number[];
}

/** A cause that lies between the arrival and the trigger, and so on no link. */
export interface TransitBar extends Placed {
  readonly kind: "transit";
  readonly cause: Cause;
}

export type Bar = OpBar | FoldBar | TransitBar;

export interface Lane {
  /** Null for a fold, which may span many nodes. */
  readonly node: number | null;
  readonly bars: Bar[];
}

export interface Layout {
  /** Earliest first. */
  readonly bars: readonly Bar[];
  readonly lanes: readonly Lane[];
  readonly span: number;
  /** Whether lengths in the picture are all to one scale. */
  readonly toScale: boolean;
}

const UNPLACED = { start: 0, end: 0, row: 0 };

/** The wait before a link. After `folded` the next link is not the one that released it. */
export function waitOf(link: Link): number {
  return link.delayed_by === "folded" ? 0 : Math.max(link.wait_ns, 0);
}

function toBars({ links, fold }: Path, shown: ReadonlySet<number>): Bar[] {
  const bars: Bar[] = [];
  let hidden: number[] = [];
  const closeFold = (): void => {
    if (hidden.length === 0) return;
    const folded = hidden.map((index) => links[index] as Link);
    const times = {
      total_ns: sum(folded, (link) => link.duration_ns),
      wait_ns: sum(folded, waitOf),
    };
    bars.push({ ...UNPLACED, ...times, kind: "fold", links: hidden.length, hidden });
    hidden = [];
  };
  const lastWalked = links.findIndex((link) => link.delayed_by === "folded");
  links.forEach((link, index) => {
    if (shown.has(index)) {
      closeFold();
      bars.push({ ...UNPLACED, kind: "op", index, link });
    } else {
      hidden.push(index);
    }
    if (index === lastWalked && fold) {
      closeFold();
      bars.push({ ...UNPLACED, ...fold, kind: "fold", wait_ns: 0, hidden: [] });
    }
  });
  closeFold();
  return bars.reverse();
}

function toLanes(bars: readonly Bar[]): Lane[] {
  const lanes: Lane[] = [];
  let byNode = new Map<number, Lane>();
  for (const bar of bars) {
    if (bar.kind === "fold") {
      // Lanes begin anew below a fold, so that no arrow has to climb back over it.
      lanes.push({ node: null, bars: [bar] });
      byNode = new Map();
      continue;
    }
    const { node } = bar.kind === "op" ? bar.link : bar.cause;
    const lane = byNode.get(node) ?? { node, bars: [] };
    if (lane.bars.push(bar) === 1) lanes.push(lane);
    byNode.set(node, lane);
  }
  return lanes;
}

function lengthOf(bar: Bar): number {
  if (bar.kind === "fold") return bar.total_ns + bar.wait_ns;
  return (bar.kind === "op" ? bar.link : bar.cause).duration_ns;
}

export function layOut(path: Path, shown: ReadonlySet<number>, cause: Cause | null): Layout {
  const bars = toBars(path, shown);
  if (cause?.link === null) bars.push({ ...UNPLACED, kind: "transit", cause });
  const longestFold = Math.max(
    sum(bars, (bar) => (bar.kind === "fold" ? 0 : lengthOf(bar))) / 5,
    1,
  );
  const isShortened = (bar: Bar): boolean => bar.kind === "fold" && lengthOf(bar) > longestFold;
  let now = 0;
  for (const bar of bars) {
    bar.start = now + (bar.kind === "op" ? waitOf(bar.link) : 0);
    bar.end = bar.start + (isShortened(bar) ? longestFold : lengthOf(bar));
    now = bar.end;
  }
  const lanes = toLanes(bars);
  lanes.flatMap((lane) => lane.bars).forEach((bar, row) => (bar.row = row));
  return { bars, lanes, span: Math.max(now, 1), toScale: !path.fold && !bars.some(isShortened) };
}
