// Who cost the most: nodes, hosts and ops ranked as causes, and when the worst nodes were slow.
import { api } from "../api";
import { useAnswer } from "../fetching";
import { count, duration } from "../format";
import { Await, limitOf, More, Noun, RangeNote, Toggle } from "../parts";
import { rangeOf, ViewProps } from "../place";
import { BlameTable, Uncharged } from "./BlameTable";
import { FileTable } from "./FileTable";
import { HeatMap } from "./HeatMap";
import { LinkTable } from "./LinkTable";

const RANKINGS = [
  [
    "node",
    <>
      <Noun capital />s
    </>,
  ],
  ["host", "Hosts"],
  ["op", "Ops"],
  ["link", "Links"],
  ["file", "Files"],
] as const;

function Card({ route, children }: Pick<ViewProps, "route"> & { children: JSX.Element }) {
  return (
    <section className="card">
      <div className="row">
        <h1>Who cost the most</h1>
        <RangeNote route={route} />
        <span className="push" />
        <Toggle route={route} field="by" options={RANKINGS} />
      </div>
      <p className="soft small">
        A delay counts against what caused it, not against whoever arrived last. Mending a cause
        wins back “up to” its time, because something else may have been nearly as late.
      </p>
      {children}
    </section>
  );
}

function Links({ place, route, live }: ViewProps): JSX.Element {
  const range = rangeOf(route);
  const limit = limitOf(route, 10);
  const ranking = useAnswer(api.slowLinks(place, { ...range, limit }), live);
  return (
    <Card route={route}>
      <Await asked={ranking}>
        {(links) => (
          <>
            <LinkTable links={links} place={place} range={range} />
            <More route={route} limit={limit} shown={links.rows.length} most={links.most_rows} />
          </>
        )}
      </Await>
    </Card>
  );
}

function Files({ place, route, live }: ViewProps): JSX.Element {
  const range = rangeOf(route);
  const limit = limitOf(route, 10);
  const ranking = useAnswer(api.slowFiles(place, { ...range, limit }), live);
  return (
    <Card route={route}>
      <Await asked={ranking}>
        {({ rows, most_rows }) => (
          <>
            <FileTable rows={rows} place={place} range={range} />
            <More route={route} limit={limit} shown={rows.length} most={most_rows} />
          </>
        )}
      </Await>
    </Card>
  );
}

function Costs({ place, route, live, by }: ViewProps & { by: string }): JSX.Element {
  const range = rangeOf(route);
  const limit = limitOf(route, 10);
  const ranking = useAnswer(api.blamed(place, by, { ...range, limit }), live);
  const heatmap = useAnswer(api.heatmap(place, { ...range, columns: 160, rows: 16 }), live);
  return (
    <>
      <Card route={route}>
        <Await asked={ranking}>
          {({ rows, most_rows, uncharged_ns, unexamined }) => (
            <>
              <BlameTable rows={rows} place={place} range={range} />
              {by !== "op" && <Uncharged ns={uncharged_ns} place={place} range={range} />}
              {unexamined && (
                <p className="soft small unexamined">
                  Not examined: {count(unexamined.generations, "generation")}, with{" "}
                  {duration(unexamined.beyond_ns)} beyond the usual. A sample of their like stands
                  in.
                </p>
              )}
              <More route={route} limit={limit} shown={rows.length} most={most_rows} />
            </>
          )}
        </Await>
      </Card>
      {ranking.answer && ranking.answer.rows.length > 0 && (
        <section className="card">
          <h2>
            When the worst <Noun />s cost time
          </h2>
          <Await asked={heatmap}>{(answer) => <HeatMap heatmap={answer} place={place} />}</Await>
        </section>
      )}
    </>
  );
}

export function CulpritsView(props: ViewProps): JSX.Element {
  const [by] = RANKINGS.find(([name]) => name === props.route.fields.get("by")) ?? RANKINGS[0];
  if (by === "file") return <Files {...props} />;
  return by === "link" ? <Links {...props} /> : <Costs {...props} by={by} />;
}
