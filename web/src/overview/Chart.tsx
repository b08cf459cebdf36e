// Step time over a window of the run.
import { least } from "d3-array";
import { useContext, useMemo } from "react";
import { Bucket, isSaved, Overview, Run } from "../api";
import { dayAndZone, timeOfDay } from "../clock";
import { capital, count, duration, steps, visible } from "../format";
import { useWidth } from "../hooks";
import { CauseWords, Name, StepWord } from "../parts";
import { StepAxis, stepAxis, TimeAxis } from "../plot/axes";
import { Plot, Point } from "../plot/Plot";
import { Zoom } from "../plot/Zoom";
import { centreOf, Marks, timeAxis, timingOf } from "./marks";
import { Palette } from "./palette";

const SNAP_PX = 12;

/** The dot near the pointer, since a column may be too thin to hit, or else the column under it. */
function bucketAt(
  point: Point,
  buckets: readonly Bucket[],
  across: StepAxis,
  up: TimeAxis,
): Bucket | undefined {
  const away = (bucket: Bucket): number =>
    isSaved(bucket)
      ? Math.hypot(centreOf(bucket, across) - point.x, up.y(bucket.max_ns) - point.y)
      : Infinity;
  const dot = least(buckets, away);
  if (dot && away(dot) < SNAP_PX) return dot;
  return buckets.find((bucket) => point.x <= across.x(bucket.last + 1));
}

function Details(props: { bucket: Bucket; run: Run; unsaved: string }): JSX.Element {
  const { bucket, run, unsaved } = props;
  const word = useContext(StepWord);
  return (
    <>
      {isSaved(bucket) && (
        <>
          <div>
            <b>
              {capital(word)} {count(bucket.slowest)}: {duration(bucket.max_ns)}
            </b>
          </div>
          <div>
            <CauseWords cause={bucket.cause} />
          </div>
          <div className="soft">
            ended at {timeOfDay(run, bucket.at_ns)}, {duration(bucket.at_ns)} into the run
          </div>
          {bucket.saved > 1 && (
            <div className="soft">
              the slowest of {steps(word, bucket.first, bucket.last)}, which took{" "}
              {duration(bucket.mean_ns)} on average
            </div>
          )}
        </>
      )}
      {!isSaved(bucket) && (
        <div>
          <b>{steps(word, bucket.first, bucket.last)}</b>
        </div>
      )}
      {bucket.dropped > 0 && (
        <div className="worse">{count(bucket.dropped)} dropped: not recorded</div>
      )}
      {bucket.pending > 0 && <div>{`${count(bucket.pending)} ${unsaved}`}</div>}
      {bucket.reason && <div className="soft">{visible(bucket.reason)}</div>}
    </>
  );
}

export function unsavedWords({ doubt, live }: Overview): string {
  if (doubt) return "not known";
  return live ? "pending: not saved yet" : "pending: past the end of the recording";
}

export interface ChartProps {
  readonly overview: Overview;
  readonly run: Run;
  readonly byClock: boolean;
  readonly zoom: Zoom;
  readonly palette: Palette;
  readonly open: (generation: number) => void;
}

export function Chart({ overview, run, byClock, zoom, palette, open }: ChartProps): JSX.Element {
  const [frame, width] = useWidth<HTMLDivElement>();
  const word = useContext(StepWord);
  const { from, to } = zoom.shown;
  const across = useMemo(
    () => stepAxis({ from, to }, width, byClock ? timingOf(overview, run) : undefined),
    [overview, run, byClock, from, to, width],
  );
  const up = useMemo(() => timeAxis(overview), [overview]);
  const unsaved = unsavedWords(overview);
  const first = overview.buckets.find(isSaved);
  return (
    <>
      <Plot<Bucket>
        label={`The time that each ${word} took`}
        {...{ frame, across, up }}
        select={zoom.select}
        itemAt={(point) => bucketAt(point, overview.buckets, across, up)}
        open={(bucket) => open(isSaved(bucket) ? bucket.slowest : bucket.first)}
        tip={(bucket) => <Details {...{ bucket, run, unsaved }} />}
        highlight={(bucket) =>
          isSaved(bucket) && (
            <circle
              className="pointed"
              cx={centreOf(bucket, across)}
              cy={up.y(bucket.max_ns)}
              r={7}
            />
          )
        }
      >
        {width > 0 && <Marks {...{ overview, across, up, palette }} />}
      </Plot>
      <p className="soft small">
        {overview.width > 1
          ? `Each dot is the slowest of ${count(overview.width, word)}; grey is their mean.`
          : `Each bar is one ${word}.`}{" "}
        Click one to see why.{zoom.select && " Drag to zoom in."}
        {up.logarithmic && " The height is logarithmic."}
        {byClock && first && ` The times begin on ${dayAndZone(run, first.at_ns)}.`}
      </p>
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
            {unsaved}
          </span>
        )}
      </div>
    </>
  );
}
