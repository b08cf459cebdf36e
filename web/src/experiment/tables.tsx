// The tables of a chain of jobs. Their links lead into the views of one job.
import { useContext } from "react";
import { OpTime, SlowStep } from "../api";
import { dayAndZone, timeOfDay } from "../clock";
import { PATTERNS } from "../culprits/BlameTable";
import { PathPart, Who } from "../culprits/Who";
import { count, duration, percent, signed, visible } from "../format";
import { CauseWords, LeadingRow, Name, NodeWord, Noun, ShareBar } from "../parts";
import { fullName } from "../place";
import { currentRoute, link } from "../route";
import { BlamedInJobs, CountedJob, Job, StepInJob } from "./api";

export function linkToStep(step: StepInJob): string {
  const { selector, barrier, generation, run_generation } = step;
  const experiment = generation === run_generation ? currentRoute().fields.get("run") : null;
  return link("step", { run: selector, barrier, generation: run_generation, experiment });
}

function StepCells({ job }: { job: CountedJob }): JSX.Element {
  return (
    <>
      <td className="figure">
        {count(job.first)} to {count(job.last)}
      </td>
      <td className="figure">{duration(job.elapsed_ns)}</td>
      <td className="figure">
        {job.saved_steps > 0 && duration(job.elapsed_ns / job.saved_steps)}
      </td>
      <td className="figure">
        {job.repeated > 0 && `${count(job.repeated, "step")}, ${duration(job.repeated_ns)}`}
      </td>
    </>
  );
}

export function JobTable({ jobs }: { jobs: readonly Job[] }): JSX.Element {
  return (
    <>
      <table className="jobs">
        <thead>
          <tr>
            <th>Run</th>
            <th>Started</th>
            <th>State</th>
            <th className="figure">
              <Noun capital />s
            </th>
            <th className="figure">Steps</th>
            <th className="figure">Took</th>
            <th className="figure">Mean step</th>
            <th className="figure">Run again later</th>
          </tr>
        </thead>
        <tbody>
          {jobs.map((job) => {
            const to = link("overview", { run: fullName(job) });
            const launch = { ...job, set_up_ns: 0 };
            return (
              <LeadingRow key={job.id} to={to}>
                <td className="words">
                  <a href={to}>
                    <Name text={job.selector} />
                  </a>{" "}
                  <span className="soft small">
                    {visible([job.user, job.job && `job ${job.job}`].filter(Boolean).join(", "))}
                  </span>
                </td>
                <td>
                  {timeOfDay(launch, 0)} <span className="soft small">{dayAndZone(launch, 0)}</span>
                </td>
                <td title={visible(job.note ?? "")}>{job.state}</td>
                <td className="figure">{count(job.nodes)}</td>
                {job.left_out === null ? (
                  <StepCells job={job} />
                ) : (
                  <td className="words soft" colSpan={4}>
                    {job.left_out && `Left out: ${visible(job.left_out)}`}
                  </td>
                )}
              </LeadingRow>
            );
          })}
        </tbody>
      </table>
      {jobs.some((job) => job.left_out === null && !job.own_numbers) && (
        <p className="soft small">
          The program marks no steps, so they count on from job to job, and repeats cannot be told.
        </p>
      )}
    </>
  );
}

export function CostTable({ rows }: { rows: readonly BlamedInJobs[] }): JSX.Element {
  const word = useContext(NodeWord);
  const most = rows[0]?.lost_ns;
  if (most === undefined) return <p className="soft">No delay in these steps is charged to any.</p>;
  return (
    <table className="blame">
      <thead>
        <tr>
          <th>Cause</th>
          <th className="figure">Time lost</th>
          <th className="bar" />
          <th className="figure">Of all jobs</th>
          <th>Worst in</th>
          <th>Pattern</th>
          <th>At its worst</th>
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => (
          <LeadingRow key={index} to={linkToStep(row.worst)}>
            <td className="words">
              <Who who={row} />
              {row.hosts && row.host && (
                <span className="soft small"> {visible(row.host)} is at fault</span>
              )}
              {row.of_nodes !== undefined && (
                <span className="soft small"> in jobs of {count(row.of_nodes, word)}</span>
              )}
            </td>
            <td className="figure">
              <span className="soft small">up to</span> {duration(row.lost_ns)}
            </td>
            <td className="bar">
              <ShareBar share={row.lost_ns / most} />
            </td>
            <td className="figure">{percent(row.share)}</td>
            <td className="whole">
              {count(row.led_jobs)} of {count(row.of_jobs, "job")}
            </td>
            <td>
              {row.pattern && <span className={`tag ${row.pattern}`}>{PATTERNS[row.pattern]}</span>}
            </td>
            <td className="words">
              <a href={linkToStep(row.worst)}>
                {row.usual ? "each run" : `step ${count(row.worst.generation)}`} in{" "}
                <Name text={row.worst.selector} />
              </a>{" "}
              <span className="soft small">
                <CauseWords cause={row.worst} withoutOp={row.kind === "op"} />,{" "}
                <span className="whole">{signed(row.worst.excess_ns)}</span>
              </span>
            </td>
          </LeadingRow>
        ))}
      </tbody>
    </table>
  );
}

export function SlowStepTable({ rows }: { rows: readonly (SlowStep & StepInJob)[] }): JSX.Element {
  if (rows.length === 0) return <p className="soft">There are no such steps.</p>;
  return (
    <table className="steps">
      <thead>
        <tr>
          <th>Step</th>
          <th>Run</th>
          <th className="figure">Took</th>
          <th className="figure">Usual</th>
          <th>Cause</th>
          <th className="figure">Its delay</th>
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => (
          <LeadingRow key={index} to={linkToStep(row)}>
            <td>
              <a href={linkToStep(row)}>{count(row.generation)}</a>
            </td>
            <td className="whole">
              <Name text={row.selector} />
            </td>
            <td className="figure">{duration(row.duration_ns)}</td>
            <td className="figure soft">{row.usual_ns !== null && duration(row.usual_ns)}</td>
            <td className="words">
              <CauseWords cause={row.cause} unjudged={row.usual_ns === null} />
            </td>
            <td className="figure">{row.cause && signed(row.cause.excess_ns)}</td>
          </LeadingRow>
        ))}
      </tbody>
    </table>
  );
}

export function PathTable({ rows }: { rows: readonly OpTime[] }): JSX.Element {
  return (
    <table className="ops">
      <thead>
        <tr>
          <th>Op</th>
          <th className="figure">Share</th>
          <th className="bar" />
          <th className="figure">On the path</th>
        </tr>
      </thead>
      <tbody>
        {rows.map((row, index) => (
          <tr key={index}>
            <td className="words">
              <PathPart row={row} />
            </td>
            <td className="figure">{percent(row.share)}</td>
            <td className="bar">
              <ShareBar share={row.share} />
            </td>
            <td className="figure">{duration(row.path_ns)}</td>
          </tr>
        ))}
      </tbody>
    </table>
  );
}
