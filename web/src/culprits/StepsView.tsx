// The slowest steps, or those that one node, host or op delayed most.
import { useContext } from "react";
import { api, CauseKind } from "../api";
import { useAnswer } from "../fetching";
import { capital } from "../format";
import { Await, limitOf, More, Noun, RangeNote, StepWord } from "../parts";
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
  const filtered = Object.values(who).some((value) => value !== undefined);
  const word = useContext(StepWord);
  const limit = limitOf(route, 50);
  const range = rangeOf(route);
  const asked = useAnswer(api.slowSteps(place, { ...who, except, on_path, ...range, limit }), live);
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
              {capital(word)}s {on_path ? "that waited for" : "delayed by"} <Who who={who} />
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
          const barrier = rows[0]?.barrier ?? place.barrier;
          const own = barrier === place.barrier;
          return (
            <StepWord.Provider value={own ? word : "generation"}>
              <StepTable
                rows={rows}
                place={{ ...place, barrier }}
                range={own ? range : {}}
                onPath={on_path !== null}
              />
              <More route={route} limit={limit} shown={rows.length} most={most_rows} />
            </StepWord.Provider>
          );
        }}
      </Await>
    </section>
  );
}
