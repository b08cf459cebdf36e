// Nodes, hosts or ops by the time lost to them. Each row leads to the steps that it delayed.
import { Blamed } from "../api";
import { count, duration, percent, signed } from "../format";
import { CauseWords, LeadingRow, ShareBar } from "../parts";
import { Place, Range, stepLink, viewLink } from "../place";
import { filterOf, Who } from "./Who";

const PATTERNS = { always: "always slow", recurring: "recurring", "one-off": "one-off" };

export function BlameTable(props: {
  rows: readonly Blamed[];
  place: Place;
  range: Range;
  brief?: boolean;
}): JSX.Element {
  const { rows, place, range, brief } = props;
  const most = rows[0]?.lost_ns;
  if (most === undefined)
    return <p className="soft">Nothing took unusually long in these steps.</p>;
  return (
    <table className="blame">
      <thead>
        <tr>
          <th>Cause</th>
          <th className="figure">Time lost</th>
          <th className="bar" />
          {!brief && <th className="figure">Of the run</th>}
          <th className="figure">Steps</th>
          <th>Pattern</th>
          {!brief && <th>At its worst</th>}
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => {
          const itsSteps = viewLink("steps", place, { ...filterOf(row), ...range });
          return (
            <LeadingRow key={index} to={itsSteps}>
              <td>
                <Who who={row} href={itsSteps} brief={brief} />
              </td>
              <td className="figure">
                <span className="soft small">up to</span> {duration(row.lost_ns)}
              </td>
              <td>
                <ShareBar share={row.lost_ns / most} />
              </td>
              {!brief && <td className="figure">{percent(row.share)}</td>}
              <td
                className="figure"
                title={`The cause of ${count(row.steps)} of ${count(row.of_steps, "step")}`}
              >
                {count(row.steps)}
              </td>
              <td>
                <span className={`tag ${row.pattern}`}>{PATTERNS[row.pattern]}</span>
              </td>
              {!brief && (
                <td>
                  <a href={stepLink(place, row.worst.generation)}>
                    step {count(row.worst.generation)}
                  </a>{" "}
                  <span className="soft small">
                    <CauseWords cause={row.worst} />, {signed(row.worst.excess_ns)}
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
