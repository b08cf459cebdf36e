// Tells, on a step's page, of the other jobs of its experiment that ran a step of that number.
import { Run } from "../api";
import { useAnswer } from "../fetching";
import { visible } from "../format";
import { link } from "../route";
import { experimentApi } from "./api";

export function OtherJobs(props: {
  experiment: string;
  run: Run;
  barrier: string;
  generation: number;
}): JSX.Element {
  const { experiment, run, barrier, generation } = props;
  const { answer, stale } = useAnswer(experimentApi.step(experiment, generation), false);
  if (!answer || stale || answer.barrier !== barrier || answer.run_generation !== generation)
    return <></>;
  const others = [answer, ...answer.also_in].filter(({ selector }) => selector !== run.selector);
  return (
    <>
      {others.map(({ selector }) => (
        <p key={selector} className="soft small">
          Job{" "}
          <a href={link("step", { run: selector, barrier, generation, experiment })}>
            {visible(selector)}
          </a>{" "}
          ran a step of this number.
        </p>
      ))}
    </>
  );
}
