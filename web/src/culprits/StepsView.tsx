// The slowest steps, or those that one node, host or op delayed most.
import { api, CauseKind } from "../api";
import { useAnswer } from "../fetching";
import { Await, More, RangeNote } from "../parts";
import { rangeOf, ViewProps } from "../place";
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
  const filtered = Object.values(who).some((value) => value !== undefined);
  const limit = numberField(route, "limit") ?? 50;
  const asked = useAnswer(api.slowSteps(place, { ...who, ...rangeOf(route), limit }), live);
  return (
    <section className="card narrow">
      <div className="row">
        <h1>
          {filtered ? (
            <>
              Steps delayed by <Who who={who} />
            </>
          ) : (
            "Slowest steps"
          )}
        </h1>
        <span className="soft">worst first</span>
        <RangeNote route={route} />
      </div>
      <Await asked={asked}>
        {({ rows }) => (
          <>
            <StepTable rows={rows} place={place} />
            <More route={route} limit={limit} shown={rows.length} />
          </>
        )}
      </Await>
    </section>
  );
}
