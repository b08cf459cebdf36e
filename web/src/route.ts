// All that a view shows is named in the address, so that every view has a link:
// #/step?run=night@8d04fb1063263f2c&barrier=step&generation=17
import { useMemo, useSyncExternalStore } from "react";

export type Fields = Readonly<Record<string, string | number | null | undefined>>;

export interface Route {
  readonly view: string;
  readonly fields: URLSearchParams;
}

export function encode(fields: Fields): string {
  const given = Object.entries(fields).filter(([, value]) => value !== undefined && value !== null);
  return new URLSearchParams(given.map(([name, value]) => [name, String(value)])).toString();
}

export function link(view: string, fields: Fields): string {
  return `#/${view}?${encode(fields)}`;
}

/** The link to the same view with some fields changed. */
export function changed(route: Route, fields: Fields): string {
  return link(route.view, { ...Object.fromEntries(route.fields), ...fields });
}

export function go(target: string): void {
  location.assign(target);
}

/** Changes fields of the address in place, unless the user has left it since the page was drawn. */
export function redirect(route: Route, fields: Fields): void {
  if (changed(route, {}) !== changed(currentRoute(), {})) return;
  history.replaceState(history.state, "", changed(route, fields));
  dispatchEvent(new HashChangeEvent("hashchange"));
}

// A longer number would lose its last digits.
const WHOLE_NUMBER = /^\d{1,15}$/;

export function numberField(route: Route, name: string): number | undefined {
  const text = route.fields.get(name);
  return text !== null && WHOLE_NUMBER.test(text) ? Number(text) : undefined;
}

const TEXT = /^/;
const FIELDS = new Map(
  Object.entries({
    run: TEXT,
    before: TEXT,
    barrier: TEXT,
    component: TEXT,
    experiment: TEXT,
    time: TEXT,
    host: TEXT,
    op: TEXT,
    routine: TEXT,
    zoom: TEXT,
    from: WHOLE_NUMBER,
    to: WHOLE_NUMBER,
    generation: WHOLE_NUMBER,
    chain: WHOLE_NUMBER,
    node: WHOLE_NUMBER,
    limit: WHOLE_NUMBER,
    hosts: WHOLE_NUMBER,
    phase: WHOLE_NUMBER,
    axis: /^(number|clock)$/,
    order: /^(work|last)$/,
    except: /^[\d,]+$/,
    on_path: /^1$/,
    by: /^(node|host|op|link|file)$/,
    kind: /^(op|message|relay|profiler|unknown)$/,
  }),
);

/** What is mistyped in an address. To pass over it would be to answer another question. */
export function faultIn(route: Route): string | undefined {
  for (const [name, value] of route.fields) {
    if (!FIELDS.get(name)?.test(value)) return `“${name}=${value}” in this address makes no sense.`;
  }
  return undefined;
}

function parse(hash: string): Route {
  const [, view, query] = /^#?\/?([^?]*)\??(.*)$/.exec(hash) ?? [];
  return { view: view || "overview", fields: new URLSearchParams(query) };
}

/** The address as it is now, which the page may not show yet. */
export const currentRoute = (): Route => parse(location.hash);

function onAddressChange(listener: () => void): () => void {
  addEventListener("hashchange", listener);
  return () => removeEventListener("hashchange", listener);
}

export function useRoute(): Route {
  const hash = useSyncExternalStore(onAddressChange, () => location.hash);
  return useMemo(() => parse(hash), [hash]);
}
