// The page: finds the run and barrier that the address names, and shows the view that it asks for.
import { useEffect } from "react";
import { createRoot } from "react-dom/client";
import { api, Run } from "./api";
import { CompareView } from "./compare/CompareView";
import { CulpritsView } from "./culprits/CulpritsView";
import { StepsView } from "./culprits/StepsView";
import { useAnswer } from "./fetching";
import { visible } from "./format";
import { Header } from "./Header";
import { OverviewView } from "./overview/OverviewView";
import { Problem } from "./parts";
import { changed, redirect, Route, useRoute } from "./route";
import { StepView } from "./step/StepView";
import "./style/base.css";
import "./style/charts.css";
import "./style/waterfall.css";

const VIEWS = new Map([
  ["overview", OverviewView],
  ["culprits", CulpritsView],
  ["steps", StepsView],
  ["step", StepView],
]);

function firstBarrier(run: Run | undefined): string | undefined {
  return run?.barriers.find((name) => name === "step" || name === "world") ?? run?.barriers[0];
}

function Views({ runs, route }: { runs: readonly Run[]; route: Route }): JSX.Element {
  const name = route.fields.get("run") ?? runs[runs.length - 1]?.selector;
  const run = runs.find((one) => one.selector === name || `${one.run}@${one.id}` === name);
  const barrier = route.fields.get("barrier") ?? firstBarrier(run);

  // "The newest run" would be another one by the time that a colleague opens the link.
  const pinned =
    name === undefined ||
    barrier === undefined ||
    (route.fields.has("run") && route.fields.has("barrier"));
  useEffect(() => {
    if (!pinned) redirect(changed(route, { run: name, barrier }));
    document.title = visible(
      [name, barrier, route.fields.get("generation"), "lastin"].filter(Boolean).join(" · "),
    );
  }, [pinned, route, name, barrier]);
  useEffect(() => {
    scrollTo(0, 0);
  }, [route.view]);

  if (name === undefined) {
    return (
      <main>
        <p className="card">This store has no runs yet. The first will show here as it starts.</p>
      </main>
    );
  }
  // For an unknown name the views show the server's error, which lists the near matches.
  const place = { run: name, barrier: barrier ?? "step" };
  const props = { place, route, live: run?.state === "open" };
  const View = VIEWS.get(route.view) ?? OverviewView;
  return (
    <>
      <Header runs={runs} run={run} place={place} route={route} />
      <main key={JSON.stringify(place)}>
        {run?.state === "failed" && route.view === "overview" && (
          <Problem text={`This run stopped early: ${run.note}`} />
        )}
        {run && barrier === undefined ? (
          <p className="card">This run has saved no barrier so far.</p>
        ) : route.view === "compare" ? (
          <CompareView {...props} runs={runs} />
        ) : (
          <View {...props} />
        )}
      </main>
    </>
  );
}

function App(): JSX.Element {
  const route = useRoute();
  const { answer, error } = useAnswer(api.runs(), true);
  return (
    <>
      <Problem text={error ?? answer?.doubt} />
      {answer && <Views runs={answer.rows} route={route} />}
    </>
  );
}

createRoot(document.getElementById("app") as HTMLElement).render(<App />);
