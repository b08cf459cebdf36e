// The run at a glance: step time, the slowest steps, and the nodes that cost most.
import { sum } from "d3-array";
import { useEffect, useMemo } from "react";
import { api, Overview } from "../api";
import { BlameTable } from "../culprits/BlameTable";
import { StepTable } from "../culprits/StepTable";
import { useAnswer } from "../fetching";
import { count, duration, percent, steps } from "../format";
import { useKeys } from "../hooks";
import { Await } from "../parts";
import { rangeOf, stepLink, viewLink, ViewProps } from "../place";
import { changed, go, redirect } from "../route";
import { Chart } from "./Chart";
import { makePalette, Palette } from "./palette";
import { fit, pan, sizeOf, Window, zoom } from "./window";

const BUCKETS = 600;
const ROWS = 8;
// The server's limit on a trace.
const MOST_TRACED_STEPS = 100_000;

function Figures({ overview }: { overview: Overview }): JSX.Element {
  const { saved, dropped, pending, usual_ns } = overview;
  const slow = sum(overview.buckets, (bucket) => bucket.slow);
  return (
    <div className="figures">
      <div>
        <b>{count(saved)}</b>steps saved
      </div>
      {usual_ns !== null && (
        <div>
          <b>{duration(usual_ns)}</b>a usual step
        </div>
      )}
      {saved > 0 && (
        <div>
          <b>{count(slow)}</b>slow: over a tenth longer than usual ({percent(slow / saved)})
        </div>
      )}
      {dropped > 0 && (
        <div>
          <b className="worse">{count(dropped)}</b>dropped: not recorded
        </div>
      )}
      {pending > 0 && (
        <div>
          <b>{count(pending)}</b>pending: not saved yet
        </div>
      )}
    </div>
  );
}

function StepTimes(
  props: ViewProps & { overview: Overview; shown: Window; whole: Window; palette: Palette },
): JSX.Element {
  const { place, route, overview, shown, whole, palette } = props;
  // A window that reaches the end is left open there, so that it follows a live run.
  const linkTo = ({ from, to }: Window): string =>
    changed(route, { from: from === whole.from ? null : from, to: to === whole.to ? null : to });
  const moves = [
    { key: "ArrowLeft", label: "←", title: "Earlier (←)", target: pan(shown, -0.5, whole) },
    { key: "ArrowRight", label: "→", title: "Later (→)", target: pan(shown, 0.5, whole) },
    { key: "+", label: "+", title: "Zoom in (+)", target: zoom(shown, 0.25, whole) },
    { key: "-", label: "−", title: "Zoom out (-)", target: zoom(shown, 4, whole) },
    { key: "0", label: "Whole run", title: "The whole run (0)", target: whole },
  ];
  const leads = ({ from, to }: Window): boolean => from !== shown.from || to !== shown.to;
  useKeys(
    Object.fromEntries(
      moves
        .filter(({ target }) => leads(target))
        .map(({ key, target }) => [key, () => go(linkTo(target))]),
    ),
  );
  // Otherwise a link near the end of a finished run would show steps that never ran as pending.
  const overshoots = !props.live && shown.from <= whole.to && (rangeOf(route).to ?? 0) > whole.to;
  useEffect(() => {
    if (overshoots) redirect(changed(route, { to: null }));
  }, [overshoots, route]);
  const traceable = sizeOf(shown) <= MOST_TRACED_STEPS;
  return (
    <>
      <Figures overview={overview} />
      <div className="row">
        <h2>Step time, {steps(shown.from, shown.to)}</h2>
        <span className="soft small">Click a dot to see why. Drag to zoom in.</span>
        <span className="push" />
        {moves.map(({ key, label, title, target }) => (
          <a
            key={key}
            className="button"
            title={title}
            href={leads(target) ? linkTo(target) : undefined}
          >
            {label}
          </a>
        ))}
        <span className="soft small">Download</span>
        <a className="button" download href={api.download(place, { format: "csv", ...shown })}>
          CSV
        </a>
        <span
          title={
            traceable
              ? "Opens in Perfetto"
              : `Zoom in to ${count(MOST_TRACED_STEPS)} steps or fewer`
          }
        >
          <a
            className="button"
            download
            href={traceable ? api.download(place, { format: "perfetto", ...shown }) : undefined}
          >
            Trace
          </a>
        </span>
      </div>
      <Chart
        overview={overview}
        shown={shown}
        palette={palette}
        open={(generation) => go(stepLink(place, generation))}
        select={(from, size) => go(linkTo(fit(from, size, whole)))}
      />
    </>
  );
}

export function OverviewView(props: ViewProps): JSX.Element {
  const { place, route, live } = props;
  const range = rangeOf(route);
  const overview = useAnswer(api.overview(place, { ...range, buckets: BUCKETS }), live);
  const slowest = useAnswer(api.slowSteps(place, { ...range, limit: ROWS }), live);
  const nodes = useAnswer(api.blamed(place, "node", { ...range, limit: ROWS }), live);
  const ops = useAnswer(api.blamed(place, "op", { limit: 20 }), live).answer;
  const palette = useMemo(() => makePalette(ops?.rows ?? []), [ops]);
  return (
    <>
      <section className="card">
        <Await asked={overview}>
          {(answer) => {
            const { first, last, from, to } = answer;
            if (first === null || last === null) return <p>No step has been saved so far.</p>;
            if (from === null || to === null)
              return (
                <p>
                  The run has no such steps.{" "}
                  <a href={viewLink("overview", place)}>Show the whole run</a>
                </p>
              );
            return (
              <StepTimes
                {...props}
                overview={answer}
                palette={palette}
                shown={{ from, to }}
                whole={{ from: first, to: last }}
              />
            );
          }}
        </Await>
      </section>
      {overview.answer && (
        <div className="pair">
          <section className="card">
            <div className="row">
              <h2>Slowest steps</h2>
              <a className="push small" href={viewLink("steps", place, range)}>
                More steps
              </a>
            </div>
            <Await asked={slowest}>
              {({ rows }) => <StepTable rows={rows} place={place} palette={palette} />}
            </Await>
          </section>
          <section className="card">
            <div className="row">
              <h2>Nodes that cost the most</h2>
              <a className="push small" href={viewLink("culprits", place, range)}>
                More, with hosts and ops
              </a>
            </div>
            <Await asked={nodes}>
              {({ rows }) => <BlameTable rows={rows} place={place} range={range} brief />}
            </Await>
          </section>
        </div>
      )}
    </>
  );
}
