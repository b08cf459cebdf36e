// Two runs side by side: which ops and nodes got worse.
import { useContext, useEffect } from "react";
import { api, Comparison, counterpart, Side } from "../api";
import { filterOf, PathPart, Who } from "../culprits/Who";
import { useAnswer } from "../fetching";
import { count, duration, percent, signed } from "../format";
import { Choice, runOptions } from "../Header";
import {
  Await,
  LeadingRow,
  limitOf,
  More,
  Name,
  Noun,
  RangeNote,
  ShareBar,
  StepWord,
} from "../parts";
import { findRun, fullName, Place, rangeOf, viewLink, ViewProps } from "../place";
import { DeadEnd } from "../refusals";
import { changed, redirect, Route } from "../route";
import { Chance, Differences, RoutineChanges } from "./Differences";

// A change of less than this share of a step is not coloured, or noise would look like news.
const NEGLIGIBLE = 0.001;

const LACKS_RANGE = " in that range; choose another";

type Row = Comparison["ops" | "nodes"][number];

function ChangeTable(props: {
  rows: readonly Row[];
  before: Place;
  after: Place;
  route: Route;
  limit: number;
  comparison: Comparison;
}): JSX.Element {
  const { rows, before, after, route, limit, comparison } = props;
  if (rows.length === 0) return <p className="soft">Nothing changed here.</p>;
  const least = (comparison.before.mean_step_ns ?? 0) * NEGLIGIBLE;
  const trend = (ns: number): string =>
    Math.abs(ns) <= least ? "soft" : ns > 0 ? "worse" : "better";
  // Both tables have one scale.
  const sizes = [...comparison.ops, ...comparison.nodes].map((row) => Math.abs(row.change_ns));
  const most = Math.max(1, 10 * least, ...sizes);
  // An op's figure is all its time on the critical path, whether or not that was unusual.
  const stepsOf = (row: Row, place: Place): string => {
    if (!("kind" in row)) return viewLink("steps", place, { ...filterOf(row), ...rangeOf(route) });
    const { kind } = row;
    if (kind === "message" || kind === "barrier" || kind === "scheduling" || kind === "folded")
      return viewLink("time", place, rangeOf(route));
    return viewLink("steps", place, {
      ...filterOf({ kind, op: place === before ? row.before_op : row.op }),
      on_path: kind === "op" ? 1 : null,
      ...rangeOf(route),
    });
  };
  const figure = (row: Row, place: Place, ns: number): JSX.Element => (
    <td className="figure">{ns > 0 ? <a href={stepsOf(row, place)}>{duration(ns)}</a> : "0"}</td>
  );
  return (
    <>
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
          {rows.map((row, index) => {
            const whereWorse = stepsOf(row, row.change_ns < 0 ? before : after);
            const mood = trend(row.change_ns);
            return (
              <LeadingRow key={index} to={whereWorse}>
                <td className="words">
                  {"kind" in row ? (
                    <PathPart row={row} href={whereWorse} />
                  ) : (
                    <Who who={row} href={whereWorse} />
                  )}
                </td>
                {figure(row, before, row.before_ns)}
                {figure(row, after, row.after_ns)}
                <td className={`figure ${mood}`}>{signed(row.change_ns)}</td>
                <td className="bar">
                  <ShareBar share={Math.abs(row.change_ns) / most} className={mood} />
                </td>
              </LeadingRow>
            );
          })}
        </tbody>
      </table>
      <More route={route} limit={limit} shown={rows.length} />
    </>
  );
}

function SideFigures(props: { side: Side; place: Place; route: Route }): JSX.Element {
  const { side, place, route } = props;
  const word = useContext(StepWord);
  return (
    <div>
      <b>{side.mean_step_ns === null ? `no ${word}s` : duration(side.mean_step_ns)}</b>a {word} in{" "}
      <a href={viewLink("overview", place, rangeOf(route))}>
        <Name text={side.run} />
      </a>
      ; {count(side.slow_steps)} of {count(side.saved)} were slow
    </div>
  );
}

function headline({ before, change_ns }: Comparison, word: string): string {
  if (change_ns === null || !before.mean_step_ns)
    return `One of these runs has no saved ${word} to compare.`;
  if (change_ns === 0) return `A ${word} took as long as before.`;
  const size = Math.abs(change_ns);
  return `A ${word} took ${duration(size)} ${change_ns > 0 ? "longer" : "less"} than before, on average (${percent(size / before.mean_step_ns)}).`;
}

export function CompareView({ place, route, live, run, runs }: ViewProps): JSX.Element {
  const word = useContext(StepWord);
  const alike = runs.filter((one) => counterpart(run, place.barrier, one) !== undefined);
  const placeIn = (name: string): Place => {
    const one = findRun(runs, name);
    const barrier = (one && counterpart(run, place.barrier, one)) ?? place.barrier;
    return { run: name, barrier, component: place.component };
  };
  const names = alike.map(fullName);
  const named = route.fields.get("before");
  const other = findRun(runs, named);
  // Unless the address says otherwise, it is this run and the one before; or the oldest two.
  const later = Math.max(names.indexOf(place.run), 1);
  const before = other ? fullName(other) : (named ?? names[later - 1]);
  const after = named === null && names.includes(place.run) ? names[later] : place.run;
  const paired = before !== undefined && after !== undefined;
  const pinned = before === named;
  useEffect(() => {
    if (paired && !pinned) redirect(route, { ...placeIn(after), before });
  });
  const limit = limitOf(route, 12);
  const asked = useAnswer(
    pinned ? api.compare(place, { before, ...rangeOf(route), limit }) : undefined,
    live || other?.state === "open",
  );
  // The jobs of a chain have few steps in common, so a range that one lacks gives way to all.
  const lacksRange = asked.error?.includes(LACKS_RANGE) === true;
  useEffect(() => {
    if (lacksRange) redirect(route, { from: null, to: null });
  });
  const unknown = !run ? place.run : named !== null && !other ? named : undefined;
  if (unknown !== undefined) return <DeadEnd text={`The store has no run named “${unknown}”.`} />;
  if (!paired)
    return (
      <p className="card">
        No other run in this store has this barrier. Record one, and compare the two here.
      </p>
    );
  const sides = { before: placeIn(before), after: place, route, limit };
  return (
    <>
      <div className="row">
        <Choice
          label="Before"
          value={before}
          options={runOptions(alike)}
          linkTo={(name) => changed(route, { before: name })}
        />
        <Choice
          label="After"
          value={place.run}
          options={runOptions(alike)}
          linkTo={(name) => changed(route, { ...placeIn(name), before })}
        />
        <a className="button" href={changed(route, { ...sides.before, before: place.run })}>
          Swap
        </a>
        <RangeNote route={route} />
      </div>
      <Await asked={asked}>
        {(comparison) => (
          <>
            <section className="card">
              <h1>{headline(comparison, word)}</h1>
              <Chance comparison={comparison} />
              <div className="figures">
                <SideFigures side={comparison.before} place={sides.before} route={route} />
                <SideFigures side={comparison.after} place={place} route={route} />
              </div>
            </section>
            {run?.mpi && (
              <div className="pair">
                <RoutineChanges comparison={comparison} {...sides} range={rangeOf(route)} />
                <Differences comparison={comparison} />
              </div>
            )}
            <div className="pair">
              <section className="card">
                <h2>Ops</h2>
                <p className="soft small">
                  How long the barrier waited for each, in an average {word}.
                </p>
                <ChangeTable rows={comparison.ops} comparison={comparison} {...sides} />
              </section>
              <section className="card">
                <h2>
                  <Noun capital />s
                </h2>
                <p className="soft small">The delay that each caused, in an average {word}.</p>
                <ChangeTable rows={comparison.nodes} comparison={comparison} {...sides} />
              </section>
            </div>
          </>
        )}
      </Await>
    </>
  );
}
