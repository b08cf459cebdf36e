// Two runs side by side: which ops and nodes got worse.
import { api, Change, Comparison, Run, Side } from "../api";
import { filterOf, Subject, Who } from "../culprits/Who";
import { useAnswer } from "../fetching";
import { count, duration, percent, signed } from "../format";
import { Choice } from "../Header";
import { Await, Name, ShareBar } from "../parts";
import { Place, viewLink, ViewProps } from "../place";
import { changed } from "../route";

// A change of less than this share of a step is not coloured, or noise would look like news.
const NEGLIGIBLE = 0.001;

function ChangeTable(props: {
  rows: readonly (Change & Subject)[];
  place: Place;
  comparison: Comparison;
}): JSX.Element {
  const { rows, place, comparison } = props;
  if (rows.length === 0) return <p className="soft">Nothing changed here.</p>;
  const least = (comparison.before.mean_step_ns ?? 0) * NEGLIGIBLE;
  const trend = (ns: number): string =>
    Math.abs(ns) <= least ? "soft" : ns > 0 ? "worse" : "better";
  // Both tables have one scale.
  const sizes = [...comparison.ops, ...comparison.nodes].map((row) => Math.abs(row.change_ns));
  const most = Math.max(1, 10 * least, ...sizes);
  return (
    <table>
      <thead>
        <tr>
          <th />
          <th className="figure">Before</th>
          <th className="figure">After</th>
          <th className="figure">Change</th>
          <th className="bar" />
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => (
          <tr key={index}>
            <td>
              <Who who={row} href={viewLink("steps", place, filterOf(row))} />
            </td>
            <td className="figure">{duration(row.before_ns)}</td>
            <td className="figure">{duration(row.after_ns)}</td>
            <td className={`figure ${trend(row.change_ns)}`}>{signed(row.change_ns)}</td>
            <td>
              <ShareBar share={Math.abs(row.change_ns) / most} className={trend(row.change_ns)} />
            </td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}

function SideFigures({ side, place }: { side: Side; place: Place }): JSX.Element {
  return (
    <div>
      <b>{side.mean_step_ns === null ? "no steps" : duration(side.mean_step_ns)}</b>a step in{" "}
      <a href={viewLink("overview", place)}>
        <Name text={place.run} />
      </a>
      ; {count(side.slow_steps)} of {count(side.saved)} were slow
    </div>
  );
}

function headline({ before, change_ns }: Comparison): string {
  if (change_ns === null || !before.mean_step_ns)
    return "One of these runs has no saved step to compare.";
  if (change_ns === 0) return "A step took as long as before.";
  const size = Math.abs(change_ns);
  return `A step took ${duration(size)} ${change_ns > 0 ? "longer" : "less"} than before, on average (${percent(size / before.mean_step_ns)}).`;
}

export function CompareView({
  place,
  route,
  live,
  runs,
}: ViewProps & { runs: readonly Run[] }): JSX.Element {
  const names = runs
    .filter((run) => run.barriers.includes(place.barrier))
    .map((run) => run.selector);
  const before =
    route.fields.get("before") ??
    names[names.indexOf(place.run) - 1] ??
    names.find((name) => name !== place.run);
  const asked = useAnswer(
    before === undefined ? undefined : api.compare(place, { before, limit: 12 }),
    live,
  );
  if (before === undefined)
    return (
      <p className="card">
        No other run in this store has this barrier. Record one, and compare the two here.
      </p>
    );
  return (
    <>
      <div className="row">
        <Choice
          label="Before"
          value={before}
          options={names}
          linkTo={(name) => changed(route, { before: name })}
        />
        <Choice
          label="After"
          value={place.run}
          options={names}
          linkTo={(run) => changed(route, { run, before })}
        />
        <a className="button" href={changed(route, { run: before, before: place.run })}>
          Swap
        </a>
      </div>
      <Await asked={asked}>
        {(comparison) => (
          <>
            <section className="card">
              <h1>{headline(comparison)}</h1>
              <div className="figures">
                <SideFigures side={comparison.before} place={{ ...place, run: before }} />
                <SideFigures side={comparison.after} place={place} />
              </div>
            </section>
            <div className="pair">
              <section className="card">
                <h2>Ops</h2>
                <p className="soft small">
                  How long the barrier waited for each, in an average step.
                </p>
                <ChangeTable rows={comparison.ops} comparison={comparison} place={place} />
              </section>
              <section className="card">
                <h2>Nodes</h2>
                <p className="soft small">The delay that each caused, in an average step.</p>
                <ChangeTable rows={comparison.nodes} comparison={comparison} place={place} />
              </section>
            </div>
          </>
        )}
      </Await>
    </>
  );
}
