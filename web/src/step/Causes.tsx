// All of a step's causes, each with what its op was doing meanwhile, and where.
import { sum } from "d3-array";
import { useContext } from "react";
import { Cause, isChargedToNode, SavedRecord } from "../api";
import { count, duration, signed, visible } from "../format";
import { CauseWords, Name, NodeWord, ShareBar, Source, StepWord } from "../parts";
import { Place, viewLink } from "../place";

const STATES = {
  running: "running",
  runnable: "waiting for a core",
  blocked: "blocked",
  stopped: "stopped",
};

function Stack({ cause, open }: { cause: Cause; open: boolean }): JSX.Element | null {
  if (!cause.stack?.[0]) return null;
  return (
    <details className="frames small" open={open}>
      <summary className="soft">
        In <Name text={cause.stack[0].function} />: {count(cause.stack.length, "frame")}, innermost
        first
        {cause.sampled_ns !== undefined &&
          `. It may be usual work: only the last ${duration(cause.sampled_ns)} were well sampled`}
      </summary>
      <ol>
        {cause.stack.map((frame, depth) => (
          <li key={depth}>
            <Name text={frame.function} /> {frame.source && <Source text={frame.source} />}
          </li>
        ))}
      </ol>
    </details>
  );
}

export function Causes(props: { place: Place; record: SavedRecord }): JSX.Element | null {
  const { place, record } = props;
  const [word, stepWord] = [useContext(NodeWord), useContext(StepWord)];
  if (!record.cause) return null;
  const causes = record.causes ?? [record.cause];
  // A wait of unknown cause is unexplained too, but has a row of its own.
  const unknown_ns = sum(causes, (cause) => (cause.kind === "unknown" ? cause.excess_ns : 0));
  const unexplained_ns = (record.unexplained_ns ?? 0) - unknown_ns;
  const ofStep = record.generations !== undefined;
  const most_ns = Math.max(1, unexplained_ns, ...causes.map((cause) => cause.excess_ns));
  const firstStack = causes.find((cause) => cause.stack?.length);
  return (
    <section className="card">
      <h2>{causes.length === 1 ? "Its cause" : `Its ${count(causes.length)} causes`}</h2>
      <table className="causes">
        <thead>
          <tr>
            <th>Cause</th>
            <th>It was</th>
            <th className="figure">{ofStep ? "In this step" : "Took"}</th>
            <th className="figure">{ofStep ? "In a usual one" : "Usual"}</th>
            <th className="figure">Delay</th>
            <th className="bar" />
          </tr>
        </thead>
        <tbody>
          {causes.map((cause, index) => (
            <tr key={index}>
              <td className="words">
                <CauseWords cause={cause} />{" "}
                {cause.kind === "op" && cause.source && <Source text={cause.source} />}{" "}
                {isChargedToNode(cause) && (
                  <a
                    className="small whole"
                    title={`All ${stepWord}s that ${word} ${cause.node} delayed`}
                    href={viewLink("steps", place, { node: cause.node })}
                  >
                    its other delays
                  </a>
                )}
                {cause.file !== undefined && (
                  <div className="small">Blocked on {visible(cause.file)}</div>
                )}
                <Stack cause={cause} open={cause === firstStack} />
              </td>
              <td className="whole">
                {cause.state ? (
                  <span className="tag doing">{STATES[cause.state]}</span>
                ) : (
                  <span className="soft small">not known</span>
                )}
              </td>
              <td className="figure">
                {/* With no usual time, a step's record has only what the op added. */}
                {!(ofStep && cause.kind === "op" && cause.typical_ns === 0) &&
                  duration(cause.duration_ns)}
                {(cause.runs ?? 1) > 1 && (
                  <div className="soft small">{count(cause.runs ?? 1, "run")}</div>
                )}
              </td>
              <td className="figure soft">{cause.typical_ns > 0 && duration(cause.typical_ns)}</td>
              <td className="figure">{signed(cause.excess_ns)}</td>
              <td className="bar">
                <ShareBar share={cause.excess_ns / most_ns} />
              </td>
            </tr>
          ))}
          {unexplained_ns > 0 && (
            <tr className="soft">
              <td colSpan={4}>the rest of the time beyond the usual, which is unexplained</td>
              <td className="figure">{signed(unexplained_ns)}</td>
              <td className="bar">
                <ShareBar share={unexplained_ns / most_ns} className="soft" />
              </td>
            </tr>
          )}
        </tbody>
      </table>
    </section>
  );
}
