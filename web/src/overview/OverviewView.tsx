// The run at a glance: step time, the slowest steps, and the nodes that cost most.
import { sum } from "d3-array";
import { useContext, useMemo } from "react";
import { api, Overview } from "../api";
import { BlameTable, Uncharged } from "../culprits/BlameTable";
import { StepTable } from "../culprits/StepTable";
import { useAnswer } from "../fetching";
import { capital, count, duration, percent, steps, visible } from "../format";
import { Await, NodeWord, Noun, StepWord } from "../parts";
import { isByClock, Place, rangeOf, stepLink, viewLink, ViewProps } from "../place";
import { sizeOf, Window } from "../plot/window";
import { NoSteps, useZoom } from "../plot/Zoom";
import { IS_REPORT } from "../report";
import { go } from "../route";
import { Chart, unsavedWords } from "./Chart";
import { makePalette } from "./palette";

const BUCKETS = 600;
const ROWS = 8;
// The server's limit on a trace.
const MOST_TRACED_STEPS = 100_000;

function Figures({ overview }: { overview: Overview }): JSX.Element {
  const { saved, dropped, pending, usual_ns, doubt } = overview;
  const word = useContext(StepWord);
  const ofMpiSteps = useContext(NodeWord) === "rank" && word === "step";
  const slow = sum(overview.buckets, (bucket) => bucket.slow);
  return (
    <div className="figures">
      <div>
        <b>{!doubt ? count(saved) : saved > 0 ? `at least ${count(saved)}` : "unknown"}</b>
        {word}s saved
      </div>
      {usual_ns !== null && (
        <div>
          <b>{duration(usual_ns)}</b>a usual {word}, over the whole run
        </div>
      )}
      {saved > 0 && (
        <div>
          <b>{count(slow)}</b>slow: over a tenth longer than their usual
          {ofMpiSteps && ", and beyond the run's jitter"} ({percent(slow / saved)})
        </div>
      )}
      {dropped > 0 && (
        <div>
          <b className="worse">{count(dropped)}</b>dropped: not recorded
        </div>
      )}
      {pending > 0 && !doubt && (
        <div>
          <b>{count(pending)}</b>
          {unsavedWords(overview)}
        </div>
      )}
    </div>
  );
}

function Downloads({ place, shown }: { place: Place; shown: Window }): JSX.Element {
  const word = useContext(StepWord);
  const traceable = sizeOf(shown) <= MOST_TRACED_STEPS;
  return (
    <>
      <span className="soft small">Download</span>
      <a className="button" download href={api.download(place, { format: "csv", ...shown })}>
        CSV
      </a>
      <a className="button" download href={api.download(place, { by: "node", ...shown })}>
        By <Noun />
      </a>
      <span
        title={
          traceable ? "Opens in Perfetto" : `Zoom in to ${count(MOST_TRACED_STEPS, word)} or fewer`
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
    </>
  );
}

export function OverviewView(props: ViewProps): JSX.Element {
  const { place, route, live, run } = props;
  const word = useContext(StepWord);
  const node = useContext(NodeWord);
  const range = rangeOf(route);
  const overview = useAnswer(api.overview(place, { ...range, buckets: BUCKETS }), live);
  const slowest = useAnswer(api.slowSteps(place, { ...range, limit: ROWS }), live);
  const nodes = useAnswer(api.blamed(place, "node", { ...range, limit: ROWS }), live);
  const ops = useAnswer(api.blamed(place, "op", { limit: 20 }), live).answer;
  const palette = useMemo(() => makePalette(ops?.rows ?? [], node), [ops, node]);
  const zoom = useZoom(props, overview);
  return (
    <>
      <section className="card">
        <Await asked={overview}>
          {(answer) => {
            if (answer.doubt && answer.saved === 0) return <Figures overview={answer} />;
            if (!zoom || !run) return <NoSteps route={route} overview={answer} live={live} />;
            return (
              <>
                <Figures overview={answer} />
                {nodes.answer?.pace && (
                  <p className="pace">
                    In this job, {visible(nodes.answer.pace)}.{" "}
                    <a href={viewLink("time", place, range)}>See the components</a>
                  </p>
                )}
                <div className="row">
                  <h2>
                    {capital(word)} time, {steps(word, zoom.shown.from, zoom.shown.to)}
                  </h2>
                  <span className="push" />
                  {zoom.buttons}
                  {!IS_REPORT && <Downloads place={place} shown={zoom.shown} />}
                </div>
                <Chart
                  {...{ run, zoom, palette }}
                  overview={answer}
                  byClock={isByClock(route)}
                  open={(generation) => go(stepLink(place, generation, range))}
                />
              </>
            );
          }}
        </Await>
      </section>
      {overview.answer && (
        <div className="pair">
          <section className="card">
            <div className="row">
              <h2>Slowest {word}s</h2>
              <a className="push small" href={viewLink("steps", place, range)}>
                More {word}s
              </a>
            </div>
            <Await asked={slowest}>
              {({ rows }) => <StepTable {...{ rows, place, range, palette }} />}
            </Await>
          </section>
          <section className="card">
            <div className="row">
              <h2>
                <Noun capital />s that cost the most
              </h2>
              <a className="push small" href={viewLink("culprits", place, range)}>
                More, with hosts and ops
              </a>
            </div>
            <Await asked={nodes}>
              {({ rows, uncharged_ns }) => (
                <>
                  <BlameTable rows={rows} place={place} range={range} brief />
                  <Uncharged ns={uncharged_ns} place={place} range={range} />
                </>
              )}
            </Await>
          </section>
        </div>
      )}
    </>
  );
}
