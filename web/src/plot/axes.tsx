// The frame of a chart over a window of steps, which are laid out by number or by time of day.
import { bisectRight, ticks } from "d3-array";
import { useContext } from "react";
import { Run } from "../api";
import { clockTicks } from "../clock";
import { count, roundDuration } from "../format";
import { StepWord } from "../parts";
import { Window } from "./window";

export const HEIGHT_PX = 290;
export const LEFT_PX = 62;
export const TOP_PX = 12;
export const FLOOR_PX = HEIGHT_PX - 26;
const RIGHT_PX = 12;
const TICK_EVERY_PX = 130;

/** When some steps began, in ascending order: at least two. The others lie between in proportion. */
export interface Timing {
  readonly run: Run;
  readonly steps: readonly number[];
  readonly began_ns: readonly number[];
}

export interface StepAxis {
  readonly right: number;
  readonly byClock: boolean;
  readonly ticks: readonly { readonly x: number; readonly label: string }[];
  /** Where that step begins. */
  x(generation: number): number;
  generationAt(x: number): number;
}

export interface TimeAxis {
  readonly ticks: readonly number[];
  y(ns: number): number;
}

/** Beyond the ends it goes on at the mean slope. */
function interpolate(from: readonly number[], to: readonly number[], value: number): number {
  const above = bisectRight(from, value);
  const inside = above > 0 && above < from.length;
  const [low, high] = inside ? [above - 1, above] : [0, from.length - 1];
  const [x0 = 0, x1 = 0, y0 = 0, y1 = 0] = [from[low], from[high], to[low], to[high]];
  return x1 === x0 ? y0 : y0 + ((value - x0) / (x1 - x0)) * (y1 - y0);
}

export function stepAxis(shown: Window, width: number, timing?: Timing): StepAxis {
  const right = Math.max(width - RIGHT_PX, LEFT_PX + 1);
  const measure = (step: number): number =>
    timing ? interpolate(timing.steps, timing.began_ns, step) : step;
  const ends = [measure(shown.from), measure(shown.to + 1)] as const;
  const place = (value: number): number => interpolate(ends, [LEFT_PX, right], value);
  return {
    right,
    byClock: timing !== undefined,
    ticks: timing
      ? clockTicks(timing.run, ...ends, right / TICK_EVERY_PX).map(({ ns, label }) => ({
          x: place(ns),
          label,
        }))
      : ticks(shown.from, shown.to, right / TICK_EVERY_PX)
          .filter(Number.isInteger)
          .map((step) => ({ x: place(step + 0.5), label: count(step) })),
    x: (step) => place(measure(step)),
    generationAt: (x) => {
      const value = interpolate([LEFT_PX, right], ends, x);
      return timing ? interpolate(timing.began_ns, timing.steps, value) : value;
    },
  };
}

export const heightOf = (share: number): number => FLOOR_PX - share * (FLOOR_PX - TOP_PX);

export function linearAxis(highest_ns: number): TimeAxis {
  const top = Math.max(highest_ns, 1) * 1.05;
  return { ticks: ticks(0, top, 5), y: (ns) => heightOf(ns / top) };
}

/** A stripe over the chart's whole height. */
export function Band(props: { className: string; from: number; to: number }): JSX.Element {
  const { className, from, to } = props;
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

export function Axes({ across, up }: { across: StepAxis; up: TimeAxis }): JSX.Element {
  const word = useContext(StepWord);
  return (
    <g className="tick">
      {up.ticks.map((ns) => (
        <g key={ns} transform={`translate(0 ${up.y(ns)})`}>
          <line x1={LEFT_PX} x2={across.right} />
          <text x={LEFT_PX - 8} y={4} textAnchor="end">
            {roundDuration(ns)}
          </text>
        </g>
      ))}
      <text x={0} y={HEIGHT_PX - 7}>
        {across.byClock ? "time" : word === "step" ? word : "number"}
      </text>
      {across.ticks
        .filter(
          ({ x, label }) => x - 3 * label.length > 46 && x + 3 * label.length < across.right + 24,
        )
        .map(({ x, label }) => (
          <text key={label} className="when" x={x} y={HEIGHT_PX - 7} textAnchor="middle">
            {label}
          </text>
        ))}
    </g>
  );
}
