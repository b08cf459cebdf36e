// Pairs of hosts by the time lost to their slow messages. Each row leads to its worst step.
import { max } from "d3-array";
import { useContext } from "react";
import { SlowLinks } from "../api";
import { count, duration, percent, signed, visible } from "../format";
import { LeadingRow, ShareBar, StepWord } from "../parts";
import { Place, Range, stepLink } from "../place";

export function LinkTable(props: { links: SlowLinks; place: Place; range: Range }): JSX.Element {
  const { links, place, range } = props;
  const word = useContext(StepWord);
  const most = max(links.rows, (row) => row.lost_ns);
  if (most === undefined)
    return <p className="soft">None of these {word}s was held up by a slow link.</p>;
  return (
    <>
      {links.shared_host !== undefined && (
        <p className="shared-host">
          The slow messages share host <b>{visible(links.shared_host)}</b>.
        </p>
      )}
      <table className="blame">
        <thead>
          <tr>
            <th>Between</th>
            <th>At fault</th>
            <th className="figure">Time lost</th>
            <th className="bar" />
            <th className="figure">Of the run</th>
            <th>When</th>
            <th>At its worst</th>
          </tr>
        </thead>
        <tbody>
          {links.rows.map((row, index) => {
            const worst = stepLink(place, row.worst.generation, range);
            return (
              <LeadingRow key={index} to={worst}>
                <td className="words">{row.hosts.map(visible).join(" and ")}</td>
                <td>{row.host === null ? "either" : visible(row.host)}</td>
                <td className="figure">
                  <span className="soft small">up to</span> {duration(row.lost_ns)}
                </td>
                <td className="bar">
                  <ShareBar share={row.lost_ns / most} />
                </td>
                <td className="figure">{percent(row.share)}</td>
                <td className="whole">
                  {word} {count(row.first)} to {count(row.last)}
                </td>
                <td className="whole">
                  <a href={worst}>
                    {word} {count(row.worst.generation)}
                  </a>{" "}
                  <span className="soft small">{signed(row.worst.excess_ns)}</span>
                </td>
              </LeadingRow>
            );
          })}
        </tbody>
      </table>
    </>
  );
}
