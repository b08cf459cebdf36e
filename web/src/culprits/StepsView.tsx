// The slowest steps, or those that one node, host or op delayed most.
import { useContext } from "react";
import { api, CauseKind } from "../api";
import { useAnswer } from "../fetching";
import { capital } from "../format";
import { Await, limitOf, More, Name, Noun, RangeNote, StepWord } from "../parts";
import { rangeOf, viewLink, ViewProps } from "../place";
import { numberField } from "../route";
import { StepTable } from "./StepTable";
import { Who } from "./Who";

export function StepsView({ place, route, live }: ViewProps): JSX.Element {
  const who = {
    node: numberField(route, "node"),
    host: route.fields.get("host") ?? undefined,
    kind: (route.fields.get("kind") ?? undefined) as CauseKind | undefined,
    op: route.fields.get("op") ?? undefined,
  };
  const except = route.fields.get("except");
  const on_path = route.fields.get("on_path");
  const routine = route.fields.get("routine");
  const filtered = routine !== null || Object.values(who).some((value) => value !== undefined);
  const word = useContext(StepWord);
  const limit = limitOf(route, 50);
  const range = rangeOf(route);
  const asked = useAnswer(
    api.slowSteps(place, { ...who, routine, except, on_path, ...range, limit }),
    live,
  );
  const noneOwn = filtered && !asked.stale && asked.answer?.rows.length === 0;
  const slowest = useAnswer(noneOwn ? api.slowSteps(place, { ...range, limit }) : undefined, live);
  return (
    <section className="card">
      <div className="row">
        <h1>
          {except ? (
            <>
              {capital(word)}s delayed by <Noun />s other than {except.replace(/,/g, ", ")}
            </>
          ) : filtered ? (
            <>
              {capital(word)}s {on_path ? "that waited for" : "delayed by"}{" "}
              {routine === null ? <Who who={who} /> : <Name text={routine} />}
            </>
          ) : (
            `Slowest ${word}s`
          )}
        </h1>
        <span className="soft">worst first</span>
        <RangeNote route={route} />
      </div>
      <Await asked={asked}>
        {({ rows, most_rows }) => {
          if (rows.length === 0 && filtered)
            return (
              <>
                <p className="soft">
                  No single {word} stands out for it. Time that it takes in all of them alike is in{" "}
                  <a href={viewLink("time", place, range)}>Where the time went</a>. These are the
                  slowest, whatever their cause.
                </p>
                <Await asked={slowest}>
                  {(all) => <StepTable rows={all.rows} place={place} range={range} />}
                </Await>
              </>
            );
          return (
            <>
              <StepTable rows={rows} place={place} range={range} onPath={on_path !== null} />
              <More route={route} limit={limit} shown={rows.length} most={most_rows} />
            </>
          );
        }}
      </Await>
    </section>
  );
}
