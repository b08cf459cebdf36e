// Files by the time that late ops were blocked on them. Each row leads to its worst step.
import { max } from "d3-array";
import { useContext } from "react";
import { SlowFile } from "../api";
import { count, duration, percent, signed, visible } from "../format";
import { LeadingRow, Noun, ShareBar, StepWord } from "../parts";
import { Place, Range, stepLink } from "../place";

export function FileTable(props: {
  rows: readonly SlowFile[];
  place: Place;
  range: Range;
}): JSX.Element {
  const { rows, place, range } = props;
  const word = useContext(StepWord);
  const most = max(rows, (row) => row.lost_ns);
  if (most === undefined)
    return <p className="soft">None of these {word}s is known to have been held up by a file.</p>;
  return (
    <table className="blame">
      <thead>
        <tr>
          <th>File</th>
          <th>
            <Noun capital />s
          </th>
          <th className="figure">Time lost</th>
          <th className="bar" />
          <th className="figure">Of the run</th>
          <th>Held up</th>
          <th>At its worst</th>
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => {
          const worst = stepLink(place, row.worst.generation, range);
          return (
            <LeadingRow key={index} to={worst}>
              <td className="words">{visible(row.file)}</td>
              <td className="words">{row.nodes}</td>
              <td className="figure">
                <span className="soft small">up to</span> {duration(row.lost_ns)}
              </td>
              <td className="bar">
                <ShareBar share={row.lost_ns / most} />
              </td>
              <td className="figure">{percent(row.share)}</td>
              <td className="whole">{count(row.steps, word)}</td>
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
  );
}
