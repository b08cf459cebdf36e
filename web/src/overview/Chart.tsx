// Step time over a window of the run: point to read, click to open a step, drag to zoom in.
import { least } from "d3-array";
import { PointerEvent, useMemo, useState } from "react";
import { Bucket, isSaved, Overview } from "../api";
import { count, duration, steps, visible } from "../format";
import { useWidth } from "../hooks";
import { CauseWords, Name } from "../parts";
import { Band, centreOf, HEIGHT_PX, LEFT_PX, makeScales, Marks, Scales } from "./marks";
import { Palette } from "./palette";
import { Window } from "./window";

const DRAG_FROM_PX = 6;
const SNAP_PX = 12;

interface Point {
  readonly x: number;
  readonly y: number;
}

/** The dot near the pointer, since a column may be too thin to hit, or else the column under it. */
function bucketAt(point: Point, buckets: readonly Bucket[], scales: Scales): Bucket | undefined {
  const across = (bucket: Bucket): number => Math.abs(centreOf(bucket, scales) - point.x);
  const away = (bucket: Bucket): number =>
    isSaved(bucket) ? Math.hypot(across(bucket), scales.y(bucket.max_ns) - point.y) : Infinity;
  const dot = least(buckets, away);
  return dot && away(dot) < SNAP_PX ? dot : least(buckets, across);
}

function Details({ bucket }: { bucket: Bucket }): JSX.Element {
  return (
    <>
      {isSaved(bucket) && (
        <>
          <div>
            <b>
              Step {count(bucket.slowest)}: {duration(bucket.max_ns)}
            </b>
          </div>
          <div>
            <CauseWords cause={bucket.cause} />
          </div>
          <div className="soft">{duration(bucket.at_ns)} into the run</div>
          {bucket.saved > 1 && (
            <div className="soft">
              the slowest of {steps(bucket.first, bucket.last)}, which took{" "}
              {duration(bucket.mean_ns)} on average
            </div>
          )}
        </>
      )}
      {!isSaved(bucket) && (
        <div>
          <b>{steps(bucket.first, bucket.last)}</b>
        </div>
      )}
      {bucket.dropped > 0 && (
        <div className="worse">{count(bucket.dropped)} dropped: not recorded</div>
      )}
      {bucket.pending > 0 && <div>{count(bucket.pending)} pending: not saved yet</div>}
      {bucket.reason && <div className="soft">{visible(bucket.reason)}</div>}
    </>
  );
}

export interface ChartProps {
  readonly overview: Overview;
  readonly shown: Window;
  readonly palette: Palette;
  readonly open: (generation: number) => void;
  readonly select: (from: number, size: number) => void;
}

export function Chart({ overview, shown, palette, open, select }: ChartProps): JSX.Element {
  const [frame, width] = useWidth<HTMLDivElement>();
  const [pointer, setPointer] = useState<Point>();
  const [pressedAt, setPressedAt] = useState<number>();
  const { from, to } = shown;
  const scales = useMemo(
    () => makeScales(overview, { from, to }, width),
    [overview, from, to, width],
  );

  const pointOf = (event: PointerEvent): Point => {
    const box = event.currentTarget.getBoundingClientRect();
    return {
      x: Math.min(Math.max(event.clientX - box.left, LEFT_PX), scales.right),
      y: event.clientY - box.top,
    };
  };
  const press = (event: PointerEvent): void => {
    if (event.button !== 0) return;
    event.currentTarget.setPointerCapture(event.pointerId);
    setPressedAt(pointOf(event).x);
  };
  const release = (event: PointerEvent): void => {
    if (pressedAt === undefined) return;
    setPressedAt(undefined);
    const point = pointOf(event);
    if (Math.abs(point.x - pressedAt) >= DRAG_FROM_PX) {
      const first = scales.generationAt(Math.min(point.x, pressedAt));
      select(first, scales.generationAt(Math.max(point.x, pressedAt)) - first);
      return;
    }
    const bucket = bucketAt(point, overview.buckets, scales);
    if (bucket) open(isSaved(bucket) ? bucket.slowest : bucket.first);
  };

  const dragging =
    pointer && pressedAt !== undefined && Math.abs(pointer.x - pressedAt) >= DRAG_FROM_PX;
  const pointed = pointer && !dragging ? bucketAt(pointer, overview.buckets, scales) : undefined;
  return (
    <>
      <div className="chart" ref={frame}>
        <svg
          width="100%"
          height={HEIGHT_PX}
          role="img"
          aria-label="The time that each step took"
          onPointerDown={press}
          onPointerUp={release}
          onPointerCancel={() => setPressedAt(undefined)}
          onPointerMove={(event) => setPointer(pointOf(event))}
          onPointerLeave={() => setPointer(undefined)}
        >
          {width > 0 && <Marks overview={overview} scales={scales} palette={palette} />}
          {dragging && <Band className="selection" from={pressedAt} to={pointer.x} />}
          {pointed && isSaved(pointed) && (
            <circle
              className="pointed"
              cx={centreOf(pointed, scales)}
              cy={scales.y(pointed.max_ns)}
              r={7}
            />
          )}
        </svg>
        {pointed && pointer && (
          <div
            className="tip"
            style={
              pointer.x > width / 2 ? { right: width - pointer.x + 18 } : { left: pointer.x + 18 }
            }
          >
            <Details bucket={pointed} />
          </div>
        )}
      </div>
      <div className="row key small">
        <span className="soft">Cause:</span>
        {palette.legend.map(({ name, colour }) => (
          <span key={colour}>
            <i className="dot" style={{ background: colour }} />
            <Name text={name} />
          </span>
        ))}
        {overview.dropped > 0 && (
          <span>
            <i className="dropped" />
            dropped
          </span>
        )}
        {overview.pending > 0 && (
          <span>
            <i className="pending" />
            pending
          </span>
        )}
        <span className="soft push">
          {overview.width > 1
            ? `Each dot is the slowest of ${count(overview.width)} steps; grey is their mean.`
            : "Each bar is one step."}
          {scales.logarithmic && " The time scale is logarithmic."}
        </span>
      </div>
    </>
  );
}
