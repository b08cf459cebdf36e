// What the chart of step times draws, given its axes.
import { memo } from "react";
import { Bucket, isSaved, Overview, Run } from "../api";
import {
  Band,
  FLOOR_PX,
  heightOf,
  LEFT_PX,
  linearAxis,
  StepAxis,
  TimeAxis,
  Timing,
} from "../plot/axes";
import { Palette } from "./palette";

// One long pause would press all else flat on a linear scale.
const LOG_SCALE_FROM = 12;

export function timeAxis(overview: Overview): TimeAxis & { logarithmic: boolean } {
  const saved = overview.buckets.filter(isSaved);
  const highest = Math.max(1, ...saved.map((bucket) => bucket.max_ns));
  const usual = overview.usual_ns || highest;
  if (highest <= usual * LOG_SCALE_FROM) return { ...linearAxis(highest), logarithmic: false };
  const lowest = Math.min(usual, ...saved.map((bucket) => Math.max(bucket.mean_ns, 1)));
  const [low, high] = [Math.log10(lowest / 3), Math.log10(highest * 1.2)];
  const share = (ns: number): number => Math.max(Math.log10(ns) - low, 0) / (high - low);
  return {
    logarithmic: true,
    ticks: Array.from({ length: 16 }, (_, power) => 10 ** power)
      .flatMap((ns) => (high - low > 3 ? [ns] : [ns, 3 * ns]))
      .filter((ns) => share(ns) > 0 && share(ns) <= 1),
    y: (ns) => heightOf(share(ns)),
  };
}

/** Each bucket tells when its slowest step began and ended. */
export function timingOf(overview: Overview, run: Run): Timing | undefined {
  const saved = overview.buckets.filter(isSaved);
  if (saved.length === 0) return undefined;
  return {
    run,
    steps: saved.flatMap(({ slowest }) => [slowest, slowest + 1]),
    began_ns: saved.flatMap(({ at_ns, max_ns }) => [at_ns - max_ns, at_ns]),
  };
}

export const centreOf = (bucket: Bucket, { x }: StepAxis): number =>
  (x(bucket.first) + x(bucket.last + 1)) / 2;

function AllMarks(props: {
  overview: Overview;
  across: StepAxis;
  up: TimeAxis;
  palette: Palette;
}): JSX.Element {
  const { overview, across, palette } = props;
  const [{ x }, { y }] = [across, props.up];
  const saved = overview.buckets.filter(isSaved);
  const bucketPx = (across.right - LEFT_PX) / overview.buckets.length;
  const means = saved.map((bucket) => {
    const [from, to] = [x(bucket.first), x(bucket.last + 1)];
    const gap = overview.width === 1 && to - from > 5 ? 1 : 0;
    return `M${from + gap} ${FLOOR_PX}V${y(bucket.mean_ns)}H${to - gap}V${FLOOR_PX}z`;
  });
  return (
    <>
      <pattern
        id="hatch"
        width={7}
        height={7}
        patternUnits="userSpaceOnUse"
        patternTransform="rotate(45)"
      >
        <rect className="hatch" width={3} height={7} />
      </pattern>
      <path className="means" d={means.join("")} />
      {overview.buckets
        .filter((bucket) => bucket.dropped + bucket.pending > 0)
        .map((bucket) => (
          <Band
            key={bucket.first}
            className={bucket.dropped > 0 ? "dropped" : "pending"}
            from={x(bucket.first)}
            to={x(bucket.last + 1)}
          />
        ))}
      {saved
        .filter((bucket) => bucket.cause || bucket.slow > 0 || overview.width > 1)
        .map((bucket) => (
          <g
            key={bucket.first}
            className="spike"
            color={palette.colourOf(bucket.cause)}
            transform={`translate(${centreOf(bucket, across)})`}
          >
            <line y1={y(bucket.mean_ns)} y2={y(bucket.max_ns)} />
            <circle
              cy={y(bucket.max_ns)}
              r={bucket.slow > 0 ? Math.min(2.7 + bucketPx / 5, 5) : bucket.cause ? 1.8 : 1}
            />
          </g>
        ))}
    </>
  );
}

/** Kept apart from what follows the pointer, which must not redraw a thousand marks. */
export const Marks = memo(AllMarks);
