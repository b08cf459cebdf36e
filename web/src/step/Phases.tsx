// A time step's phases, each of which opens into its generations.
import { max } from "d3-array";
import { Fragment } from "react";
import { api, Phase, Phases as Answer } from "../api";
import { StepTable } from "../culprits/StepTable";
import { useAnswer } from "../fetching";
import { count, duration, signed, steps } from "../format";
import { Await, LeadingRow, limitOf, More, Name, StepWord } from "../parts";
import { Place, viewLink } from "../place";
import { IS_REPORT } from "../report";
import { changed, numberField, Route } from "../route";

const changeOf = (phase: Phase): number => phase.duration_ns - (phase.usual_ns ?? 0);

function Generations({ phase, place }: { phase: Phase; place: Place }): JSX.Element {
  return (
    <tr className="opened">
      <td colSpan={6}>
        <StepWord.Provider value="generation">
          <StepTable rows={phase.longest} place={place} range={{}} />
        </StepWord.Provider>
        {phase.runs > phase.longest.length && (
          <p className="more soft small">
            These are the longest {phase.longest.length} of {count(phase.runs)}.
          </p>
        )}
      </td>
    </tr>
  );
}

function Table(props: { answer: Answer; place: Place; route: Route }): JSX.Element {
  const { answer, route } = props;
  const place = { ...props.place, barrier: answer.barrier };
  const limit = limitOf(route, 10);
  const opened = numberField(route, "phase");
  const weight = (phase: Phase): number => (phase.grew ? 1e18 : 0) + phase.duration_ns;
  const chosen = new Set([...answer.rows].sort((a, b) => weight(b) - weight(a)).slice(0, limit));
  const most_ns = max(answer.rows, (phase) => phase.duration_ns) || 1;
  const all = steps("generation", answer.first, answer.last);
  return (
    <>
      <div className="row">
        <h2>Its phases</h2>
        <span className="soft small">
          Each is the time up to one collective, in the program's order. Click one for its
          generations.
        </span>
        <a
          className="push small"
          href={
            IS_REPORT
              ? undefined
              : viewLink("overview", place, { from: answer.first, to: answer.last })
          }
        >
          {all} of <Name text={answer.barrier} />
        </a>
      </div>
      <table className="phases">
        <thead>
          <tr>
            <th>Up to</th>
            <th className="figure">Generations</th>
            <th className="figure">Took</th>
            <th className="figure">Usual</th>
            <th className="figure">Change</th>
            <th className="bar" />
          </tr>
        </thead>
        <tbody>
          {answer.rows.map((phase, index) => {
            if (!chosen.has(phase)) return null;
            const toggle = changed(route, { phase: index === opened ? null : index });
            const more_ns = phase.grew ? Math.max(changeOf(phase), 0) : 0;
            return (
              <Fragment key={index}>
                <LeadingRow to={toggle}>
                  <td className="words">
                    <a className="opener" href={toggle} aria-expanded={index === opened}>
                      <Name text={phase.call} />
                    </a>
                  </td>
                  <td className="figure">
                    {count(phase.runs)}
                    {phase.usual_runs !== null && phase.usual_runs !== phase.runs && (
                      <div className="soft small">usually {count(phase.usual_runs)}</div>
                    )}
                  </td>
                  <td className="figure">{duration(phase.duration_ns)}</td>
                  <td className="figure soft">
                    {phase.usual_ns === null
                      ? "not known"
                      : phase.usual_runs === 0
                        ? "none"
                        : duration(phase.usual_ns)}
                  </td>
                  <td className={phase.grew ? "figure worse" : "figure soft"}>
                    {phase.usual_ns !== null && signed(changeOf(phase))}
                  </td>
                  <td className="bar">
                    <div
                      className="share pieces"
                      style={{ width: `${(100 * phase.duration_ns) / most_ns}%` }}
                    >
                      <div className="other" style={{ flex: phase.duration_ns - more_ns }} />
                      <div className="noise" style={{ flex: more_ns }} />
                    </div>
                  </td>
                </LeadingRow>
                {index === opened && <Generations phase={phase} place={place} />}
              </Fragment>
            );
          })}
        </tbody>
      </table>
      <More route={route} limit={limit} shown={chosen.size} of={answer.rows.length} />
    </>
  );
}

export function Phases(props: { place: Place; route: Route; step: number }): JSX.Element {
  const { place, route, step } = props;
  const asked = useAnswer(api.phases(place, step), false);
  return (
    <section className="card">
      <Await asked={asked}>{(answer) => <Table {...{ answer, place, route }} />}</Await>
    </section>
  );
}
