// A chain of jobs as one experiment: its jobs, who cost the most, its slowest steps and its profile.
// It does not follow a live job, since each answer reads all of them.
import { FormEvent, useEffect } from "react";
import { mayGrow } from "../api";
import { Url, useAnswer } from "../fetching";
import { duration, visible } from "../format";
import { Await, limitOf, More, NodeWord, Problem, RangeNote, Toggle } from "../parts";
import { rangeOf, typedStep } from "../place";
import { Boundary, DeadEnd } from "../refusals";
import { changed, faultIn, go, link, numberField, Route } from "../route";
import { Balance } from "../time/TimeView";
import { experimentApi, StepInJob } from "./api";
import { CostTable, JobTable, linkToStep, PathTable, SlowStepTable } from "./tables";

function Entry(props: { label: string; text?: string; linkTo: (text: string) => string }) {
  const submit = (event: FormEvent<HTMLFormElement>): void => {
    event.preventDefault();
    go(props.linkTo(String(new FormData(event.currentTarget).get("text"))));
  };
  const { label, text } = props;
  return (
    <form onSubmit={submit} key={text}>
      <input name="text" aria-label={label} placeholder={label} defaultValue={text} required />
    </form>
  );
}

/** Goes on to the step that the address names, in the job that ran it. */
function ToStep({ question }: { question: Url<StepInJob> }): JSX.Element {
  const { answer, error } = useAnswer(question, false);
  useEffect(() => {
    if (answer) location.replace(linkToStep(answer));
  }, [answer]);
  return <Problem text={error} />;
}

function Sums(props: { pattern: string; route: Route; mpi: boolean }): JSX.Element {
  const { pattern, route, mpi } = props;
  const range = rangeOf(route);
  const limit = limitOf(route, 10);
  const by = route.fields.get("by") ?? "host";
  const costs = useAnswer(experimentApi.blamed(pattern, { ...range, by, limit }), false);
  const steps = useAnswer(experimentApi.slowSteps(pattern, { ...range, limit }), false);
  const summary = useAnswer(experimentApi.summary(pattern, range), false);
  const ops = useAnswer(experimentApi.opTimes(pattern, { ...range, limit }), false);
  const rankings = [
    ["host", "Hosts"],
    ["node", mpi ? "Ranks" : "Nodes"],
    ["op", "Ops"],
    ["link", "Links"],
  ] as const;
  const more = (rows?: unknown[]) => <More route={route} limit={limit} shown={rows?.length ?? 0} />;
  const uncharged_ns = by === "op" ? 0 : costs.answer?.uncharged_ns;
  return (
    <>
      <section className="card">
        <div className="row">
          <h2>Who cost the most</h2>
          <RangeNote route={route} />
          <span className="push" />
          <Toggle route={route} field="by" options={rankings} />
        </div>
        <Await asked={costs}>{({ rows }) => <CostTable rows={rows} />}</Await>
        {!!uncharged_ns && (
          <p className="soft small">
            Delays of up to {duration(uncharged_ns)} are charged to none: see the ops.
          </p>
        )}
        {more(costs.answer?.rows)}
      </section>
      <section className="card">
        <h2>Slowest steps</h2>
        <Await asked={steps}>{({ rows }) => <SlowStepTable rows={rows} />}</Await>
        {more(steps.answer?.rows)}
      </section>
      <section className="card">
        <h2>Where the time went</h2>
        <Await asked={summary}>{({ rows }) => rows[0] && <Balance summary={rows[0]} />}</Await>
        <Await asked={ops}>{({ rows }) => <PathTable rows={rows} />}</Await>
        {more(ops.answer?.rows)}
      </section>
    </>
  );
}

export function ExperimentPage({ route }: { route: Route }): JSX.Element {
  const pattern = route.fields.get("run") ?? "";
  const jobs = useAnswer(experimentApi.jobs(pattern), false);
  const rows = jobs.stale || jobs.error ? [] : (jobs.answer?.rows ?? []);
  const mpi = rows.some((job) => job.mpi);
  const step = numberField(route, "generation");
  const time = route.fields.get("time");
  const question =
    step !== undefined ? experimentApi.step(pattern, step) : time && experimentApi.at(pattern, time);
  const linkToTyped = (text: string): string => {
    const generation = typedStep(text);
    return changed(route, { generation, time: generation === undefined ? text.trim() : null });
  };
  const fault =
    faultIn(route) ??
    (route.fields.has("barrier") || route.fields.has("component")
      ? "For a barrier or component of a chain of jobs, use the lastin command."
      : undefined);
  useEffect(() => {
    document.title = visible(`${pattern} · lastin`);
  }, [pattern]);
  return (
    <NodeWord.Provider value={mpi ? "rank" : "node"}>
      <header className="row">
        <a className="brand" href="#/">
          lastin
        </a>
        <Entry label="Runs" text={pattern} linkTo={(run) => link("overview", { run })} />
        <span className="push" />
        <Entry label="Go to step" linkTo={linkToTyped} />
      </header>
      <main key={pattern}>
        {fault ? (
          <DeadEnd text={fault} />
        ) : (
          <Boundary>
            {question && <ToStep key={question} question={question} />}
            <section className="card">
              <div className="row">
                <h1>The jobs of {visible(pattern)}</h1>
                <a
                  className="button push"
                  download
                  href={experimentApi.download(pattern, rangeOf(route))}
                >
                  CSV by {mpi ? "rank" : "node"}
                </a>
              </div>
              <Await asked={jobs}>{(answer) => <JobTable jobs={answer.rows} />}</Await>
              {rows.some(mayGrow) && (
                <p className="soft small">A job has not ended. Reload the page for its later steps.</p>
              )}
            </section>
            {rows.some((job) => job.left_out === null) && <Sums {...{ pattern, route, mpi }} />}
          </Boundary>
        )}
      </main>
    </NodeWord.Provider>
  );
}
