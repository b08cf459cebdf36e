// What every view of a run must be read with: how it ended, and what its recording lacks.
import { Gap, Run } from "./api";
import { count, steps, visible } from "./format";
import { Name, Problem } from "./parts";
import { IS_REPORT } from "./report";

const ENDINGS: Partial<Record<Run["state"], string>> = {
  failed: "This run failed",
  incomplete: "This recording is incomplete",
  silent: "This run has gone silent",
};

function Gaps({ gaps, more }: { gaps: readonly Gap[]; more?: boolean }): JSX.Element {
  return (
    <details className="card gaps small" open={gaps.length <= 3}>
      <summary>
        The recording has {more && "over "}
        {count(gaps.length, "gap")}
      </summary>
      <ul>
        {gaps.map(({ barrier, first, last, reason }, index) => (
          <li key={index}>
            <Name text={barrier} />, {steps("generation", first, last)}: {visible(reason)}
          </li>
        ))}
      </ul>
    </details>
  );
}

function Hang({ hang, open }: { hang: NonNullable<Run["hang"]>; open: boolean }): JSX.Element {
  return (
    <details className="card hang small" open={open}>
      <summary>When last seen it had {visible(hang.summary)}.</summary>
      <ul>
        {hang.groups.map(({ text }) => (
          <li key={text}>{visible(text)}</li>
        ))}
      </ul>
    </details>
  );
}

export function RunNotices({ run, brief }: { run: Run; brief: boolean }): JSX.Element {
  const ending = ENDINGS[run.state];
  const stepless = run.mpi && !run.steps && !run.barriers.includes("step") && !IS_REPORT;
  return (
    <>
      {ending && <Problem text={`${ending}: ${run.note}`} />}
      {run.hang && <Hang hang={run.hang} open={!brief} />}
      {!brief && stepless && run.barriers.length > 0 && (
        <p className="soft small stepless">
          No time steps were found in this run{run.state === "open" && " so far"}, so these are the
          collectives of one communicator. Calls of lastin_step(n) in the program would mark them.
        </p>
      )}
      {!brief && !!run.gaps?.length && <Gaps gaps={run.gaps} more={run.more_gaps} />}
    </>
  );
}
