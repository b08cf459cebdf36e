// Where the time went: the profile of any window, over time, by op, and by node and host.
import { useContext } from "react";
import { api, ProfileSummary } from "../api";
import { Components } from "../components";
import { useAnswer } from "../fetching";
import { duration, percent, steps } from "../format";
import { Await, NodeWord, Noun, StepWord, Toggle } from "../parts";
import { isByClock, rangeOf, ViewProps } from "../place";
import { NoSteps, useZoom } from "../plot/Zoom";
import { RoutineChart } from "../routines/RoutineChart";
import { ComponentTable } from "./ComponentTable";
import { JobCard } from "./JobCard";
import { NodeTable } from "./NodeTable";
import { OpTable } from "./OpTable";
import { Parts } from "./Parts";

const COLUMNS = 48;

export function Balance({ summary }: { summary: ProfileSummary }): JSX.Element {
  const word = useContext(NodeWord);
  const { elapsed_ns, covered_ns, load_balance, parallel_efficiency } = summary;
  const ratio = (value: number | null): string => (value === null ? "not known" : percent(value));
  return (
    <div className="figures">
      <div>
        <b>{duration(elapsed_ns)}</b>elapsed
        {covered_ns > 0 &&
          covered_ns < 0.98 * elapsed_ns &&
          `; work was recorded for ${duration(covered_ns)}`}
      </div>
      <div>
        <b>{ratio(load_balance)}</b>load balance: the mean {word}'s work over the busiest one's
      </div>
      <div>
        <b>{ratio(parallel_efficiency)}</b>parallel efficiency: that work over the elapsed time
      </div>
    </div>
  );
}

export function TimeView(props: ViewProps): JSX.Element {
  const { place, route, live, run } = props;
  const word = useContext(StepWord);
  const range = rangeOf(route);
  const overview = useAnswer(api.overview(place, { ...range, buckets: 2 }), live);
  const breakdown = useAnswer(api.breakdown(place, { ...range, columns: COLUMNS }), live);
  const summary = useAnswer(api.profileSummary(place, range), live);
  const ops = useAnswer(api.opTimes(place, range), live);
  const routines = useAnswer(run?.mpi ? api.routineTimes(place, range) : undefined, live);
  const nodes = useAnswer(api.nodeTimes(place, range), live);
  const coupled = useContext(Components).length > 0;
  const components = useAnswer(coupled ? api.componentTimes(place, range) : undefined, live);
  const zoom = useZoom(props, overview);
  if (!zoom || !run) {
    return (
      <section className="card">
        <h1>Where the time went</h1>
        <Await asked={overview}>{(answer) => <NoSteps route={route} overview={answer} live={live} />}</Await>
      </section>
    );
  }
  const none = <p className="soft">Not known: none of these {word}s is saved.</p>;
  return (
    <>
      <section className="card">
        <div className="row">
          <h1>Where the time went</h1>
          <span className="soft">{steps(word, zoom.shown.from, zoom.shown.to)}</span>
          <span className="push" />
          {zoom.buttons}
        </div>
        <Await asked={breakdown}>
          {({ whole, columns }) =>
            whole === null ? (
              none
            ) : (
              <Parts {...{ whole, columns, run, zoom }} byClock={isByClock(route)} />
            )
          }
        </Await>
      </section>
      {overview.answer?.saved !== 0 && (
        <>
          {coupled && (
            <section className="card">
              <h2>Components, with the one that sets the pace first</h2>
              <Await asked={components}>
                {({ rows }) => <ComponentTable rows={rows} place={place} />}
              </Await>
            </section>
          )}
          {run.mpi && (
            <section className="card">
              <h2>Routines on the critical path</h2>
              <Await asked={routines}>{({ rows }) => <RoutineChart {...props} rows={rows} />}</Await>
            </section>
          )}
          <section className="card">
            <h2>Ops on the critical path</h2>
            <Await asked={ops}>{({ rows }) => <OpTable {...props} rows={rows} />}</Await>
          </section>
          <section className="card">
            <div className="row">
              <h2>
                <Noun capital />
                s, by host
              </h2>
              <span className="push" />
              <Toggle
                route={route}
                field="order"
                options={[
                  ["work", "Most work"],
                  ["last", "Most often last"],
                ]}
              />
            </div>
            <Await asked={summary}>{({ rows }) => rows[0] && <Balance summary={rows[0]} />}</Await>
            <Await asked={nodes}>{({ rows }) => <NodeTable {...props} rows={rows} />}</Await>
          </section>
        </>
      )}
      {run.mpi && <JobCard {...props} />}
    </>
  );
}
