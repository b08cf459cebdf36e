// The barrier that is being looked at, and links to its views.
import { Fields, link, numberField, Route } from "./route";

export interface Place {
  readonly run: string;
  readonly barrier: string;
}

export interface ViewProps {
  readonly place: Place;
  readonly route: Route;
  /** The run has not ended, so answers may still grow. */
  readonly live: boolean;
}

/** The generations that a view is limited to. An end that is left out is the run's own. */
export type Range = { readonly from?: number; readonly to?: number };

export function rangeOf(route: Route): Range {
  return { from: numberField(route, "from"), to: numberField(route, "to") };
}

export function viewLink(view: string, place: Place, fields: Fields = {}): string {
  return link(view, { ...place, ...fields });
}

export function stepLink(place: Place, generation: number): string {
  return viewLink("step", place, { generation });
}
