// Steps with their causes. Each row leads to its step.
import { SlowStep } from "../api";
import { count, duration, signed } from "../format";
import { Palette } from "../overview/palette";
import { CauseWords, LeadingRow } from "../parts";
import { Place, stepLink } from "../place";

export function StepTable(props: {
  rows: readonly SlowStep[];
  place: Place;
  palette?: Palette;
}): JSX.Element {
  const { rows, place, palette } = props;
  if (rows.length === 0) return <p className="soft">There are no such steps.</p>;
  return (
    <table className="steps">
      <thead>
        <tr>
          <th>Step</th>
          <th className="figure">Took</th>
          <th className="figure">Usual</th>
          <th>Cause</th>
          <th className="figure">Its delay</th>
        </tr>
      </thead>
      <tbody>
        {rows.map(({ generation, duration_ns, usual_ns, cause }) => (
          <LeadingRow key={generation} to={stepLink(place, generation)}>
            <td>
              <a href={stepLink(place, generation)}>{count(generation)}</a>
            </td>
            <td className="figure">{duration(duration_ns)}</td>
            <td className="figure soft">{usual_ns !== null && duration(usual_ns)}</td>
            <td>
              {palette && <i className="dot" style={{ background: palette.colourOf(cause) }} />}
              <CauseWords cause={cause} />
            </td>
            <td className="figure">{cause && signed(cause.excess_ns)}</td>
          </LeadingRow>
        ))}
      </tbody>
    </table>
  );
}
