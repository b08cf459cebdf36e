// What changed between two runs beside their ops: chance, routines, and how each was set up.
import { useContext } from "react";
import { Comparison } from "../api";
import { duration, signed } from "../format";
import { Name, NodeWord, StepWord } from "../parts";
import { Place, Range, viewLink } from "../place";
import { pathOf } from "../routines/tree";

export function Chance({ comparison }: { comparison: Comparison }): JSX.Element {
  const { before, after, change_ns, pauses_change_ns, beyond_spread } = comparison;
  const [node, word] = [useContext(NodeWord), useContext(StepWord)];
  const hasPauses = 20 * Math.abs(pauses_change_ns) > Math.abs(change_ns ?? 0);
  const spread = duration(Math.max(before.spread_ns ?? 0, after.spread_ns ?? 0));
  return (
    <p className="chance">
      {hasPauses && `Pauses of ${node}s make ${signed(pauses_change_ns)} of that. `}
      {beyond_spread !== null &&
        `${hasPauses ? "The rest" : "That"} is ${beyond_spread ? "beyond" : "within"} the ${word}s' own spread of ${spread}.`}
    </p>
  );
}

export function Differences({ comparison }: { comparison: Comparison }): JSX.Element {
  const { differences, knows_settings } = comparison;
  const value = (text: string | null): JSX.Element =>
    text === null ? <span className="soft">none</span> : <Name text={text} />;
  return (
    <section className="card">
      <h2>What was different</h2>
      {differences.length > 0 && (
        <table className="differences">
          <thead>
            <tr>
              <th />
              <th>Before</th>
              <th>After</th>
            </tr>
          </thead>
          <tbody>
            {differences.map(({ kind, name, before, after }, index) => (
              <tr key={index}>
                <td>
                  <Name text={name ?? kind} />
                </td>
                <td>{value(before)}</td>
                <td>{value(after)}</td>
              </tr>
            ))}
          </tbody>
        </table>
      )}
      {!knows_settings ? (
        <p className="soft small">Builds and settings are not recorded for both runs.</p>
      ) : (
        differences.length === 0 && (
          <p className="soft">Nothing in their builds, hosts, binding, or MPI's and OpenMP's variables.</p>
        )
      )}
    </section>
  );
}

export function RoutineChanges(props: {
  comparison: Comparison;
  before: Place;
  after: Place;
  range: Range;
}): JSX.Element {
  const { comparison, before, after, range } = props;
  return (
    <section className="card">
      <h2>Routines</h2>
      <table className="routines">
        <thead>
          <tr>
            <th />
            <th className="figure">Before</th>
            <th className="figure">After</th>
            <th className="figure">Change</th>
          </tr>
        </thead>
        <tbody>
          {comparison.routines.map(({ routine, callers, before_ns, after_ns, change_ns }, index) => (
            <tr key={index}>
              <td className="words">
                <a
                  href={viewLink("time", change_ns < 0 ? before : after, {
                    zoom: pathOf([...callers, routine]),
                    ...range,
                  })}
                >
                  <Name text={routine} />
                </a>{" "}
                {callers.length > 0 && (
                  <span className="soft small">
                    in <Name text={callers[callers.length - 1] ?? ""} />
                  </span>
                )}
              </td>
              <td className="figure">{duration(before_ns)}</td>
              <td className="figure">{duration(after_ns)}</td>
              <td className="figure">{signed(change_ns)}</td>
            </tr>
          ))}
        </tbody>
      </table>
    </section>
  );
}
