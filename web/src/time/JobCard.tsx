// An MPI job's whole time, of which its steps may be a small part.
import { api } from "../api";
import { useAnswer } from "../fetching";
import { duration, percent } from "../format";
import { Await, Name, ShareBar } from "../parts";
import { ViewProps } from "../place";

const PHASES = {
  before_init: "Before MPI_Init",
  set_up: "Set-up",
  steps: "Steps",
  after_steps: "After the last step",
};

export function JobCard({ place, live }: ViewProps): JSX.Element {
  const phases = useAnswer(api.jobPhases(place), live);
  return (
    <section className="card">
      <h2>The whole job</h2>
      <Await asked={phases}>
        {({ rows }) => (
          <table className="job">
            <thead>
              <tr>
                <th>Phase</th>
                <th className="figure">Time</th>
                <th className="figure">Share</th>
                <th className="bar" />
                <th className="figure">Slowest rank</th>
                <th>Slowest op</th>
                <th className="figure">Its time</th>
              </tr>
            </thead>
            <tbody>
              {rows.map(({ phase, duration_ns, share, node, op, op_ns }) => (
                <tr key={phase}>
                  <td>{PHASES[phase]}</td>
                  <td className="figure">
                    {duration_ns === null ? "not known" : duration(duration_ns)}
                  </td>
                  <td className="figure">{share !== null && percent(share)}</td>
                  <td className="bar">{share !== null && <ShareBar share={share} />}</td>
                  <td className="figure">{node}</td>
                  <td className="words">{op !== null && <Name text={op} />}</td>
                  <td className="figure">{op_ns !== null && duration(op_ns)}</td>
                </tr>
              ))}
            </tbody>
          </table>
        )}
      </Await>
    </section>
  );
}
