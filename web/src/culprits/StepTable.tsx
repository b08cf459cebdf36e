// Steps with their causes. Each row leads to its step.
import { useContext } from "react";
import { SlowStep } from "../api";
import { capital, count, duration, signed } from "../format";
import { Palette } from "../overview/palette";
import { CauseWords, LeadingRow, Name, StepWord } from "../parts";
import { Place, Range, stepLink } from "../place";

export function StepTable(props: {
  rows: readonly SlowStep[];
  place: Place;
  range: Range;
  palette?: Palette;
  /** The "cause" is an op on the critical path, with all its time there. */
  onPath?: boolean;
}): JSX.Element {
  const { rows, place, range, palette, onPath } = props;
  const word = useContext(StepWord);
  if (rows.length === 0) return <p className="soft">There are no such {word}s.</p>;
  return (
    <table className="steps">
      <thead>
        <tr>
          <th>{capital(word)}</th>
          <th className="figure">Took</th>
          <th className="figure">Usual</th>
          <th>{onPath ? "Op" : "Cause"}</th>
          <th className="figure">{onPath ? "Its time" : "Its delay"}</th>
        </tr>
      </thead>
      <tbody>
        {rows.map(({ generation, duration_ns, usual_ns, cause, routine_excess_ns, leading_routine }) => (
          <LeadingRow key={generation} to={stepLink(place, generation, range)}>
            <td>
              <a href={stepLink(place, generation, range)}>{count(generation)}</a>
            </td>
            <td className="figure">{duration(duration_ns)}</td>
            <td className="figure soft">{usual_ns !== null && duration(usual_ns)}</td>
            <td className="words">
              {palette && <i className="dot" style={{ background: palette.colourOf(cause) }} />}
              {leading_routine ? (
                <>
                  <Name text={leading_routine.routine} />, in {count(leading_routine.ops, "op")}
                </>
              ) : (
                <CauseWords cause={cause} unjudged={usual_ns === null} />
              )}
            </td>
            <td className="figure">
              {cause && (onPath ? duration : signed)(routine_excess_ns ?? leading_routine?.excess_ns ?? cause.excess_ns)}
            </td>
          </LeadingRow>
        ))}
      </tbody>
    </table>
  );
}
