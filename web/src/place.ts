// The barrier that is being looked at, and links to its views.
import { Run } from "./api";
import { currentRoute, Fields, link, numberField, Route } from "./route";

export interface Place {
  /** NAME@ID, so that no link ever leads to a later run of the same name. */
  readonly run: string;
  readonly barrier: string;
  /** Whose steps, in a coupled job. Any other barrier only leads back to them. */
  readonly component?: string;
  /** The chain of jobs that led here, if it numbers this job's steps as the job does. */
  readonly experiment?: string;
}

export interface ViewProps {
  readonly place: Place;
  readonly route: Route;
  /** The run has not ended, so answers may still grow. */
  readonly live: boolean;
  /** It ended in good order, so it has no step after its last. */
  readonly ended: boolean;
  /** None if the address names no run of the store. */
  readonly run?: Run;
  /** All in the store, oldest first. */
  readonly runs: readonly Run[];
}

export const fullName = (run: Run): string => `${run.run}@${run.id}`;

export function findRun(runs: readonly Run[], name: string | null): Run | undefined {
  return runs.find((run) => run.selector === name || fullName(run) === name);
}

/** The generations that a view is limited to. An end that is left out is the run's own. */
export type Range = { readonly from?: number; readonly to?: number };

export function rangeOf(route: Route): Range {
  return { from: numberField(route, "from"), to: numberField(route, "to") };
}

export const isByClock = (route: Route): boolean => route.fields.get("axis") === "clock";

/** The choice of axis lasts from view to view. */
export function viewLink(view: string, place: Place, fields: Fields = {}): string {
  return link(view, { ...place, axis: currentRoute().fields.get("axis"), ...fields });
}

// Perhaps with its thousands set apart.
const STEP_NUMBER = /^(\d+|\d{1,3}([, ]\d{3})+)$/;

/** Of what a user has typed, unless that may be a time. */
export function typedStep(text: string): number | undefined {
  return STEP_NUMBER.test(text.trim()) ? Number(text.replace(/\D/g, "")) : undefined;
}

/** The step's view carries `range` along, so that its tabs lead back to the same steps. */
export function stepLink(place: Place, generation: number, range: Range = {}): string {
  return viewLink("step", place, { generation, ...range });
}
