// One step's routines against those of a usual step.
import { api } from "../api";
import { useAnswer } from "../fetching";
import { Await } from "../parts";
import { ViewProps } from "../place";
import { canAsk } from "../report";
import { RoutineChart } from "./RoutineChart";

export function StepRoutines(props: ViewProps & { step: number }): JSX.Element | null {
  const url = api.stepRoutines(props.place, props.step);
  const asked = useAnswer(canAsk(url) ? url : undefined, false);
  if (!canAsk(url)) return null;
  return (
    <section className="card">
      <h2>Its routines, against a usual step</h2>
      <Await asked={asked}>{({ rows }) => <RoutineChart {...props} rows={rows} />}</Await>
    </section>
  );
}
