// What the chart of step times draws, given its scales.
import { ticks } from "d3-array";
import { memo } from "react";
import { Bucket, isSaved, Overview } from "../api";
import { count, roundDuration } from "../format";
import { Palette } from "./palette";
import { sizeOf, Window } from "./window";

export const HEIGHT_PX = 290;
export const LEFT_PX = 62;
const RIGHT_PX = 12;
const TOP_PX = 12;
const FLOOR_PX = HEIGHT_PX - 26;
// One long pause would press all else flat on a linear scale.
const LOG_SCALE_FROM = 12;

export interface Scales {
  readonly shown: Window;
  readonly right: number;
  readonly logarithmic: boolean;
  readonly timeTicks: readonly number[];
  x(generation: number): number;
  generationAt(x: number): number;
  y(ns: number): number;
}

export function makeScales(overview: Overview, shown: Window, width: number): Scales {
  const right = width - RIGHT_PX;
  const perStep = (right - LEFT_PX) / sizeOf(shown);
  const highest = Math.max(1, ...overview.buckets.filter(isSaved).map((bucket) => bucket.max_ns));
  const usual = overview.usual_ns || highest;
  const logarithmic = highest > usual * LOG_SCALE_FROM;
  const [low, high] = [Math.log10(usual / 3), Math.log10(highest * 1.2)];
  const share = (ns: number): number =>
    logarithmic ? Math.max(Math.log10(ns) - low, 0) / (high - low) : ns / (highest * 1.05);
  const decades = Array.from({ length: 16 }, (_, power) => 10 ** power);
  return {
    shown,
    right,
    logarithmic,
    timeTicks: logarithmic
      ? decades
          .flatMap((ns) => (high - low > 3 ? [ns] : [ns, 3 * ns]))
          .filter((ns) => share(ns) > 0 && share(ns) <= 1)
      : ticks(0, highest * 1.05, 5),
    x: (generation) => LEFT_PX + (generation - shown.from) * perStep,
    generationAt: (x) => shown.from + (x - LEFT_PX) / perStep,
    y: (ns) => FLOOR_PX - share(ns) * (FLOOR_PX - TOP_PX),
  };
}

export const centreOf = (bucket: Bucket, { x }: Scales): number =>
  (x(bucket.first) + x(bucket.last + 1)) / 2;

/** A stripe over the chart's whole height. */
export function Band({
  className,
  from,
  to,
}: {
  className: string;
  from: number;
  to: number;
}): JSX.Element {
  return (
    <rect
      className={className}
      x={Math.min(from, to)}
      width={Math.abs(to - from)}
      y={TOP_PX}
      height={FLOOR_PX - TOP_PX}
    />
  );
}

function Axes({ scales }: { scales: Scales }): JSX.Element {
  const { shown, right, x, y } = scales;
  return (
    <g className="tick">
      {scales.timeTicks.map((ns) => (
        <g key={ns} transform={`translate(0 ${y(ns)})`}>
          <line x1={LEFT_PX} x2={right} />
          <text x={LEFT_PX - 8} y={4} textAnchor="end">
            {roundDuration(ns)}
          </text>
        </g>
      ))}
      <text x={0} y={HEIGHT_PX - 7}>
        step
      </text>
      {ticks(shown.from, shown.to, right / 130)
        .filter(Number.isInteger)
        .map((generation) => (
          <text key={generation} x={x(generation + 0.5)} y={HEIGHT_PX - 7} textAnchor="middle">
            {count(generation)}
          </text>
        ))}
    </g>
  );
}

function AllMarks(props: { overview: Overview; scales: Scales; palette: Palette }): JSX.Element {
  const { overview, scales, palette } = props;
  const { x, y } = scales;
  const saved = overview.buckets.filter(isSaved);
  const bucketPx = x(overview.width) - x(0);
  const gap = overview.width === 1 && bucketPx > 5 ? 1 : 0;
  const means = saved.map(
    (bucket) =>
      `M${x(bucket.first) + gap} ${FLOOR_PX}V${y(bucket.mean_ns)}H${x(bucket.last + 1) - gap}V${FLOOR_PX}z`,
  );
  return (
    <>
      <Axes scales={scales} />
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
            transform={`translate(${centreOf(bucket, scales)})`}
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
