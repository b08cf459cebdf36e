// A chain as a picture: a lane for each node, a row for each op, and time from left to right.
import { greatest, sum, ticks } from "d3-array";
import { useContext, useLayoutEffect, useMemo, useState } from "react";
import { Cause, Link, Stall } from "../api";
import { count, duration, roundDuration, signed, visible } from "../format";
import { useWidth } from "../hooks";
import { CauseWords, LONG_NAME, Name, NodeWord, Source, StepWord } from "../parts";
import { Place, stepLink } from "../place";
import { Bar, FoldBar, layOut, OpBar, Path, TransitBar, waitOf } from "./layout";

const BAR_PX = 16;
const STALL_PX = 8;
const MARGIN_PX = 14;
const UNFOLDED_AT_ONCE = 20;

interface Scales {
  x(ns: number): number;
  middle(bar: Bar): number;
}

/**
 * The unusual part of a link's wait that is shown: its part of the cause, or else the longest. A
 * cause is a sum over the whole path, and a step's over all its generations.
 */
function stallOf(link: Link, cause: Cause | null): (Stall & { of_ns?: number }) | undefined {
  const stalls = link.stalls ?? [];
  if (!cause || cause.kind === "op") return greatest(stalls, (stall) => stall.duration_ns);
  const own = stalls.filter(({ kind }) => kind === cause.kind);
  const most_ns =
    own.length > 0 ? sum(own, (stall) => stall.duration_ns) : link.duration_ns + waitOf(link);
  return { ...cause, duration_ns: Math.min(cause.duration_ns, most_ns), of_ns: cause.duration_ns };
}

/** What the op had to wait for, in words. */
function Released({ link, place }: { link: Link; place: Place }): JSX.Element {
  const word = useContext(StepWord);
  if (link.crossed) {
    const { barrier, generation } = link.crossed;
    return (
      <a href={stepLink({ ...place, barrier }, generation)} title="Open that barrier's own record">
        {barrier === place.barrier
          ? `after ${word} ${count(generation)}`
          : `after barrier ${visible(barrier)}, generation ${count(generation)}`}
      </a>
    );
  }
  const words = {
    event: "after the op before it",
    message: "after a message",
    worker: "queued for a worker",
    spawn: "started by the op before it",
    barrier: "after a barrier",
    start: "waited for nothing",
    folded: "from further back",
  };
  return <span>{words[link.delayed_by]}</span>;
}

function Times({
  duration_ns,
  typical_ns,
  unusual,
}: Pick<Link, "duration_ns" | "typical_ns" | "unusual">): JSX.Element {
  return (
    <div className="figure">
      <div>
        {duration(duration_ns)}
        {unusual && typical_ns !== null && (
          <b className="worse small"> ({signed(duration_ns - typical_ns)})</b>
        )}
      </div>
      <div className="small soft">
        {typical_ns === null ? "usual not known yet" : `usually ${duration(typical_ns)}`}
      </div>
    </div>
  );
}

function OpRow(props: { bar: OpBar; place: Place; cause: Cause | null }): JSX.Element {
  const { link, index } = props.bar;
  const { cause } = props;
  const stall = stallOf(link, cause);
  return (
    <div className={cause ? "link is-cause" : "link"}>
      <div className="what">
        <b>
          <Name text={link.op} />
        </b>
        <div className="row small soft">
          {cause?.kind === "op" && <span className="tag strong">cause</span>}
          {index === 0 && <span className="tag">arrives</span>}
          {stall && (
            <span className={stall.of_ns !== undefined ? "tag strong" : "tag"}>
              {" "}
              {stall.of_ns !== undefined && "cause: "}
              {stall.kind === "message" ? "slow message" : <CauseWords cause={stall} />},{" "}
              {duration(stall.duration_ns)}
              {(stall.of_ns ?? 0) > 1.05 * stall.duration_ns && ` of ${duration(stall.of_ns ?? 0)} in all`}
            </span>
          )}
          <Released link={link} place={props.place} />
          {link.source && <Source text={link.source} />}
        </div>
      </div>
      <Times {...link} />
    </div>
  );
}

function TransitRow({ cause }: TransitBar): JSX.Element {
  return (
    <div className="link is-cause">
      <div className="what">
        <div className="row">
          <b>
            <CauseWords cause={cause} />
          </b>
          <span className="tag strong">cause</span>
        </div>
        <div className="small soft">
          {cause.kind === "op"
            ? "not among the links shown"
            : "between the arrival and the trigger"}
        </div>
      </div>
      <Times {...cause} unusual />
    </div>
  );
}

function FoldRow({ bar, unfold }: { bar: FoldBar; unfold: () => void }): JSX.Element {
  return (
    <div className="link fold">
      <div className="what soft small">
        <div className="row">
          {bar.links === 0 ? "the rest of the path" : count(bar.links, "more op")}
          {bar.hidden.length === 0 ? (
            ", only summed up in the record"
          ) : (
            <button className="button" onClick={unfold}>
              Show {Math.min(bar.links, UNFOLDED_AT_ONCE)}
            </button>
          )}
        </div>
      </div>
      <div className="figure soft">
        <div>{duration(bar.total_ns)}</div>
        {bar.wait_ns > 0 && <div className="small">and {duration(bar.wait_ns)} of waits</div>}
      </div>
    </div>
  );
}

function BarShape(props: Scales & { bar: Bar; cause: Cause | null }): JSX.Element {
  const { bar, cause, x, middle } = props;
  const mpi = useContext(NodeWord) === "rank";
  const piece = (className: string, from: number, to: number, height = BAR_PX): JSX.Element => (
    <rect
      className={className}
      x={x(from)}
      width={Math.max(x(to) - x(from), 2)}
      y={middle(bar) - height / 2}
      height={height}
      rx={2}
    />
  );
  if (bar.kind === "fold") return piece("folded", bar.start, bar.end);
  if (bar.kind === "transit") return piece("blamed", bar.start, bar.end, STALL_PX);
  const { typical_ns, unusual } = bar.link;
  const wait = waitOf(bar.link);
  const stall = stallOf(bar.link, cause);
  // Under MPI a stall lies inside its link, and otherwise before it.
  const stallEnd = mpi ? bar.end : bar.start;
  return (
    <>
      {wait > 0 && piece("work", bar.start - wait, bar.start, 2)}
      {piece("work", bar.start, bar.end)}
      {stall &&
        piece(
          stall.of_ns !== undefined ? "blamed" : "excess",
          Math.max(stallEnd - stall.duration_ns, bar.start - wait),
          stallEnd,
          STALL_PX,
        )}
      {unusual &&
        typical_ns !== null &&
        piece(cause?.kind === "op" ? "blamed" : "excess", bar.start + typical_ns, bar.end)}
    </>
  );
}

function Arrow({ from, to, x, middle }: Scales & { from: Bar; to: Bar }): JSX.Element | null {
  const by = to.kind === "op" ? to.link.delayed_by : "barrier";
  if (to.kind === "fold" || by === "folded") return null;
  const edge = (Math.sign(to.row - from.row) * BAR_PX) / 2;
  const sent = by === "message" || by === "barrier";
  return (
    <line
      className={sent ? by : "follows"}
      markerEnd={sent ? "url(#tip)" : undefined}
      x1={x(from.end)}
      y1={middle(from) + edge}
      x2={x(to.start)}
      y2={middle(to) - edge}
    />
  );
}

export interface WaterfallProps {
  readonly path: Path;
  /** The indices of the links that are shown at first. */
  readonly notable: readonly number[];
  readonly cause: Cause | null;
  readonly place: Place;
}

export function Waterfall({ path, notable, cause, place }: WaterfallProps): JSX.Element {
  const [shown, setShown] = useState(() => new Set(notable));
  const { bars, lanes, span, toScale } = useMemo(
    () => layOut(path, shown, cause),
    [path, shown, cause],
  );
  const word = useContext(NodeWord);
  const [picture, width] = useWidth<SVGSVGElement>();
  // A row is as high as its name needs.
  const [middles, setMiddles] = useState<number[]>([]);
  useLayoutEffect(() => {
    const rows = picture.current?.parentElement?.querySelectorAll<HTMLElement>(".link") ?? [];
    setMiddles([...rows].map((row) => row.offsetTop + row.offsetHeight / 2));
  }, [picture, bars, width]);
  const x = (ns: number): number => MARGIN_PX + (ns / span) * Math.max(width - 2 * MARGIN_PX, 0);
  const middle = (bar: Bar): number => middles[bar.row] ?? 0;
  const wordy = path.links.some((link) => link.op.length > LONG_NAME);
  const causeAt = (bar: Bar): Cause | null =>
    bar.kind === "transit" || (bar.kind === "op" && cause?.link === bar.index) ? cause : null;
  const unfold = ({ hidden }: FoldBar): void =>
    setShown(new Set([...shown, ...hidden.slice(-UNFOLDED_AT_ONCE)]));
  return (
    <div className={wordy ? "waterfall wordy" : "waterfall"}>
      {lanes.map((lane, index) => (
        <div className="lane" key={index}>
          <div className="node">{lane.node === null ? "⋮" : `${word} ${lane.node}`}</div>
          <div>
            {lane.bars.map((bar) =>
              bar.kind === "op" ? (
                <OpRow key={bar.row} bar={bar} place={place} cause={causeAt(bar)} />
              ) : bar.kind === "transit" ? (
                <TransitRow key={bar.row} {...bar} />
              ) : (
                <FoldRow key={bar.row} bar={bar} unfold={() => unfold(bar)} />
              ),
            )}
          </div>
        </div>
      ))}
      <svg ref={picture} aria-hidden="true">
        <marker
          id="tip"
          viewBox="0 0 6 6"
          refX={6}
          refY={3}
          markerWidth={5}
          markerHeight={5}
          orient="auto"
        >
          <path d="M0 0L6 3L0 6z" />
        </marker>
        {toScale ? (
          ticks(0, span, width / 110).map((ns) => (
            <g key={ns} className="tick" transform={`translate(${x(ns)})`}>
              <line y2="100%" />
              <text y={-7} textAnchor="middle">
                {roundDuration(ns)}
              </text>
            </g>
          ))
        ) : (
          <g className="tick">
            <text x={MARGIN_PX} y={-7}>
              time → (dashed stretches are shortened)
            </text>
          </g>
        )}
        {bars.map((bar) => (
          <BarShape key={bar.row} bar={bar} x={x} middle={middle} cause={causeAt(bar)} />
        ))}
        {bars.slice(1).map((bar, index) => (
          <Arrow key={bar.row} from={bars[index] as Bar} to={bar} x={x} middle={middle} />
        ))}
      </svg>
    </div>
  );
}
