// The page: finds the run and barrier that the address names, and shows the view that it asks for.
import { useEffect } from "react";
import { createRoot } from "react-dom/client";
import { api, barriersOf, loopsOf, mayGrow, Rows, Run } from "./api";
import { CompareView } from "./compare/CompareView";
import { Components } from "./components";
import { CulpritsView } from "./culprits/CulpritsView";
import { StepsView } from "./culprits/StepsView";
import { ExperimentPage } from "./experiment/ExperimentPage";
import { isPattern } from "./experiment/pattern";
import { NEEDS_TOKEN, useAnswer } from "./fetching";
import { visible } from "./format";
import { Header } from "./Header";
import { OverviewView } from "./overview/OverviewView";
import { NodeWord, PageProblem, Problem, StepWord } from "./parts";
import { findRun, fullName } from "./place";
import { Boundary, DeadEnd, GoneRun, TokenForm } from "./refusals";
import { IS_REPORT, NOT_IN_REPORT } from "./report";
import { faultIn, redirect, Route, useRoute } from "./route";
import { RunNotices } from "./RunNotices";
import { manageScrolling } from "./scrolling";
import { StepView } from "./step/StepView";
import { TimeView } from "./time/TimeView";
import "./style/base.css";
import "./style/charts.css";
import "./style/waterfall.css";

const VIEWS = new Map([
  ["overview", OverviewView],
  ["time", TimeView],
  ["culprits", CulpritsView],
  ["steps", StepsView],
  ["step", StepView],
  ["compare", CompareView],
]);

function firstBarrier(run: Run | undefined): string | undefined {
  const names = barriersOf(run);
  return loopsOf(run)[0] ?? names.find((name) => name === "step" || name === "world") ?? names[0];
}

/** The name of a run that the address gives with its id, and that the store surely lacks. */
function goneRun({ rows, doubt }: Rows<Run>, route: Route): string | undefined {
  return [route.fields.get("run"), route.fields.get("before")]
    .filter((name) => !doubt && !findRun(rows, name))
    .map((name) => /^(.+)@[0-9a-f]{16}$/s.exec(name ?? "")?.[1])
    .find(Boolean);
}

function Views({ store, route }: { store: Rows<Run>; route: Route }): JSX.Element {
  const runs = store.rows;
  const named = route.fields.get("run");
  const run = named === null ? runs[runs.length - 1] : findRun(runs, named);
  const name = run ? fullName(run) : named;
  const barrier = route.fields.get("barrier") ?? firstBarrier(run);

  // "The newest run", or a bare name, may be another run by the time that a colleague opens the link.
  // But a live MPI run's main loop may be yet to come, so until the user chooses, the page follows.
  const follows =
    run?.mpi && run.state === "open" && [...route.fields.keys()].every((field) => field === "run");
  const toPin = follows ? undefined : barrier;
  const pinned = name === named && (toPin === undefined || route.fields.has("barrier"));
  const title = [run?.selector, barrier, route.fields.get("generation"), "lastin"];
  useEffect(() => {
    if (!pinned) redirect(route, { run: name, barrier: toPin });
    document.title = visible(title.filter(Boolean).join(" · "));
  });

  // For an unknown name the views show the server's error, which lists the near matches.
  const component = route.fields.get("component") ?? undefined;
  const experiment = route.fields.get("experiment") ?? undefined;
  const place = { run: name ?? "", barrier: barrier ?? "step", component, experiment };
  const asked = useAnswer(
    run?.mpi && barrier !== undefined ? api.components(place) : undefined,
    mayGrow(run),
  );
  const components = run?.mpi && !asked.stale && asked.answer?.rows[1] ? asked.answer.rows : [];

  if (name === null) {
    return (
      <main>
        {!store.doubt && (
          <p className="card">This store has no runs yet. The first will show here as it starts.</p>
        )}
      </main>
    );
  }
  const ofSteps = ["step", ...loopsOf(run)].includes(place.barrier);
  const View = VIEWS.get(route.view);
  const gone = goneRun(store, route);
  const held = !IS_REPORT || barriersOf(run).includes(place.barrier);
  const fault = faultIn(route) ?? (held ? undefined : NOT_IN_REPORT);
  return (
    <NodeWord.Provider value={run?.mpi ? "rank" : "node"}>
      <StepWord.Provider value={run?.mpi && !ofSteps ? "generation" : "step"}>
        <Components.Provider value={components}>
          <Header runs={runs} run={run} place={place} route={route} />
          <main key={JSON.stringify(place)}>
            {run && <RunNotices run={run} brief={route.view !== "overview"} />}
            <Boundary>
              {!View || fault ? (
                <DeadEnd text={fault ?? `There is no view named “${route.view}”.`} />
              ) : gone ? (
                <GoneRun name={gone} runs={runs} />
              ) : run && barrier === undefined ? (
                !store.doubt && (
                  <p className="card">This run has saved no barrier{mayGrow(run) && " so far"}.</p>
                )
              ) : (
                <View
                  {...{ place, route, run, runs }}
                  live={mayGrow(run)}
                  ended={run?.state === "ended"}
                />
              )}
            </Boundary>
          </main>
        </Components.Provider>
      </StepWord.Provider>
    </NodeWord.Provider>
  );
}

function App(): JSX.Element {
  const route = useRoute();
  const { answer, error } = useAnswer(api.runs(), true);
  const problem = error ?? answer?.doubt;
  const ofJobs = isPattern(route.fields.get("run"), answer?.rows ?? []);
  if (error === NEEDS_TOKEN) {
    return (
      <main>
        <TokenForm />
      </main>
    );
  }
  return (
    <PageProblem.Provider value={problem}>
      <div className="banner">
        <Problem text={problem} />
      </div>
      {answer && (ofJobs ? <ExperimentPage route={route} /> : <Views store={answer} route={route} />)}
    </PageProblem.Provider>
  );
}

manageScrolling();
createRoot(document.getElementById("app") as HTMLElement).render(<App />);
