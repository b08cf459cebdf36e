// Nodes, hosts or ops by the time lost to them. Each row leads to the steps that it delayed.
import { max } from "d3-array";
import { useContext } from "react";
import { Blamed } from "../api";
import { count, duration, percent, signed } from "../format";
import { CauseWords, LeadingRow, Noun, ShareBar, StepWord } from "../parts";
import { Place, Range, stepLink, viewLink } from "../place";
import { IS_REPORT } from "../report";
import { Fields } from "../route";
import { filterOf, Who } from "./Who";

export const PATTERNS = {
  drift: "drifting",
  always: "always slow",
  recurring: "recurring",
  "one-off": "one-off",
};

/** What a ranking of nodes or hosts has no row for. */
export function Uncharged(props: { ns?: number; place: Place; range: Range }): JSX.Element | null {
  if (!props.ns) return null;
  return (
    <p className="soft small uncharged">
      Delays of up to {duration(props.ns)} are charged to no <Noun />: see the{" "}
      <a href={viewLink("culprits", props.place, { by: "op", ...props.range })}>ops</a>.
    </p>
  );
}

/** One that is slow in its usual runs is no single step's cause, but the steps waited for it. */
function stepsFilter(row: Blamed): Fields {
  const { kind, op } = row.worst;
  const usualOp = row.usual && kind === "op" && op && !IS_REPORT;
  return { ...filterOf(row), ...(usualOp && { op, on_path: 1 }) };
}

/** What it loses in every step alike sets no step apart, so the list of its steps can be shorter. */
function StepCount({ row }: { row: Blamed }): JSX.Element {
  const { steps, of_steps, named_steps = steps } = row;
  const of = `${count(steps)} of ${count(of_steps, useContext(StepWord))}`;
  const fewer = named_steps < steps && !stepsFilter(row).on_path;
  return (
    <td
      className="figure"
      title={fewer ? `It cost time in ${of}, and stands out in ${count(named_steps)}` : `The cause of ${of}`}
    >
      {count(steps)}
      {fewer && <div className="soft small">stands out in {count(named_steps)}</div>}
    </td>
  );
}

export function BlameTable(props: {
  rows: readonly Blamed[];
  place: Place;
  range: Range;
  brief?: boolean;
}): JSX.Element {
  const { rows, place, range, brief } = props;
  const word = useContext(StepWord);
  const most = max(rows, (row) => row.lost_ns);
  if (most === undefined)
    return <p className="soft">No delay in these {word}s is charged to any.</p>;
  return (
    <table className="blame">
      <thead>
        <tr>
          <th>Cause</th>
          <th className="figure">Time lost</th>
          <th className="bar" />
          {!brief && <th className="figure">Of the run</th>}
          <th className="figure">{word === "step" ? "Steps" : "Times"}</th>
          <th>Pattern</th>
          {!brief && <th>At its worst</th>}
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => {
          const itsSteps = viewLink("steps", place, { ...stepsFilter(row), ...range });
          return (
            <LeadingRow key={index} to={itsSteps}>
              <td className="words">
                <Who who={row} href={itsSteps} brief={brief} />
              </td>
              <td className="figure">
                <span className="soft small">up to</span> {duration(row.lost_ns)}
              </td>
              <td className="bar">
                <ShareBar share={row.lost_ns / most} />
              </td>
              {!brief && <td className="figure">{percent(row.share)}</td>}
              <StepCount row={row} />
              <td>
                <span className={`tag ${row.pattern}`}>{PATTERNS[row.pattern]}</span>
              </td>
              {!brief && (
                <td className={row.kind ? "whole" : "words"}>
                  {row.usual ? (
                    "each run"
                  ) : (
                    <a href={stepLink(place, row.worst.generation, range)}>
                      {word} {count(row.worst.generation)}
                    </a>
                  )}{" "}
                  <span className="soft small">
                    <CauseWords cause={row.worst} withoutOp={row.kind === "op"} />,{" "}
                    <span className="whole">{signed(row.worst.excess_ns)}</span>
                  </span>
                </td>
              )}
            </LeadingRow>
          );
        })}
      </tbody>
    </table>
  );
}
