// All that a view shows is named in the address, so that every view has a link:
// #/step?run=night&barrier=step&generation=17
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

/** Like go(), but the Back button skips the present address. */
export function redirect(target: string): void {
  location.replace(target);
}

export function numberField(route: Route, name: string): number | undefined {
  const text = route.fields.get(name);
  return text !== null && /^\d+$/.test(text) ? Number(text) : undefined;
}

function onAddressChange(listener: () => void): () => void {
  addEventListener("hashchange", listener);
  return () => removeEventListener("hashchange", listener);
}

export function useRoute(): Route {
  const hash = useSyncExternalStore(onAddressChange, () => location.hash);
  return useMemo(() => {
    const [, view, query] = /^#?\/?([^?]*)\??(.*)$/.exec(hash) ?? [];
    return { view: view || "overview", fields: new URLSearchParams(query) };
  }, [hash]);
}
