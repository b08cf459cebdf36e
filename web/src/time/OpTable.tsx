// The critical path by op. All its rows add up to the elapsed time.
import { useContext } from "react";
import { api, OpTime } from "../api";
import { PathPart } from "../culprits/Who";
import { count, duration, percent } from "../format";
import { limitOf, More, StepWord } from "../parts";
import { rangeOf, viewLink, ViewProps } from "../place";
import { canAsk } from "../report";

const PART_OF: Partial<Record<OpTime["kind"], string>> = {
  op: "work",
  message: "messages",
  barrier: "messages",
  relay: "noise",
};

function Bar({ row, most_ns }: { row: OpTime; most_ns: number }): JSX.Element {
  const noise = row.kind === "op" ? row.noise_ns : 0;
  const imbalance = row.imbalance_ns ?? 0;
  const piece = (part: string, ns: number): JSX.Element => (
    <div className={part} style={{ flex: ns / row.path_ns }} />
  );
  return (
    <div className="share pieces" style={{ width: `${(100 * row.path_ns) / most_ns}%` }}>
      {piece(PART_OF[row.kind] ?? "other", row.path_ns - noise - imbalance)}
      {piece("imbalance", imbalance)}
      {piece("noise", noise)}
    </div>
  );
}

function Delays({ place, route, row }: ViewProps & { row: OpTime }): JSX.Element {
  const word = useContext(StepWord);
  const fields = { kind: row.kind, op: row.op, ...rangeOf(route) };
  if (!canAsk(api.slowSteps(place, fields))) return <>{duration(row.noise_ns)}</>;
  return (
    <a title={`The ${word}s that it delayed`} href={viewLink("steps", place, fields)}>
      {duration(row.noise_ns)}
    </a>
  );
}

export function OpTable(props: ViewProps & { rows: readonly OpTime[] }): JSX.Element {
  const { route, rows } = props;
  const limit = limitOf(route, 12);
  return (
    <>
      <table className="ops">
        <thead>
          <tr>
            <th>Op</th>
            <th className="figure">Share</th>
            <th className="bar" />
            <th className="figure">On the path</th>
            <th className="figure">Runs</th>
            <th className="figure">Imbalance</th>
            <th className="figure">Delays</th>
          </tr>
        </thead>
        <tbody>
          {rows.slice(0, limit).map((row, index) => (
            <tr key={index}>
              <td className="words"><PathPart row={row} /></td>
              <td className="figure">{percent(row.share)}</td>
              <td className="bar">
                <Bar row={row} most_ns={rows[0]?.path_ns ?? 1} />
              </td>
              <td className="figure">{duration(row.path_ns)}</td>
              <td className="figure soft">{row.runs !== null && count(row.runs)}</td>
              <td className="figure">
                {row.kind === "op" &&
                  (row.imbalance_ns === null
                    ? "not known"
                    : row.imbalance_ns > 0 && duration(row.imbalance_ns))}
              </td>
              <td className="figure">
                {row.noise_ns > 0 && <Delays {...props} row={row} />}
              </td>
            </tr>
          ))}
        </tbody>
      </table>
      <More route={route} limit={limit} shown={Math.min(rows.length, limit)} of={rows.length} />
    </>
  );
}
