// A coupled job's components: who works, who waits for whom, and where more ranks would help.
import { ComponentTime } from "../api";
import { count, duration, percent } from "../format";
import { Name, ShareBar } from "../parts";
import { Place, viewLink } from "../place";
import { IS_REPORT } from "../report";

const LEAST_WAIT_SHARE = 0.01;

const time = (ns: number | null): string => (ns === null ? "not known" : duration(ns));

export function ComponentTable(props: {
  rows: readonly ComponentTime[];
  place: Place;
}): JSX.Element {
  const itsSteps = (component: string): string =>
    viewLink("overview", { run: props.place.run, barrier: "step", component });
  return (
    <table className="components">
      <thead>
        <tr>
          <th>Component</th>
          <th>Ranks</th>
          <th className="figure">Steps</th>
          <th className="figure">Mean rank's work</th>
          <th className="figure">Waiting</th>
          <th>Waits for</th>
          <th className="figure">More ranks could gain</th>
          <th className="bar" />
        </tr>
      </thead>
      <tbody>
        {props.rows.map(({ component, steps, gain_ns, elapsed_ns, ...row }) => (
          <tr key={component}>
            <td className="words">
              {steps === null || IS_REPORT ? (
                <Name text={component} />
              ) : (
                <a href={itsSteps(component)}>
                  <Name text={component} />
                </a>
              )}
            </td>
            <td className="words">
              <Name text={row.ranks} />
            </td>
            <td className="figure">{steps !== null && count(steps)}</td>
            <td className="figure">{time(row.work_ns)}</td>
            <td className="figure">{time(row.wait_ns)}</td>
            <td className="words">
              {row.waits_for
                .filter((wait) => wait.wait_ns >= LEAST_WAIT_SHARE * elapsed_ns)
                .map((wait) => (
                  <div key={wait.component}>
                    <Name text={wait.component} /> {duration(wait.wait_ns)}
                  </div>
                ))}
            </td>
            <td className="figure">
              {time(gain_ns)}
              {!!gain_ns && <span className="soft"> {percent(gain_ns / elapsed_ns)}</span>}
            </td>
            <td className="bar">{!!gain_ns && <ShareBar share={gain_ns / elapsed_ns} />}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
