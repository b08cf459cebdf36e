// Numbers and names as people read them.

// Each unit, its size, and the figure from which the next is used: as in time_text() in src/query.
const UNITS = [
  ["us", 1e3, 999.5],
  ["ms", 1e6, 999.5],
  ["s", 1e9, 120],
  ["min", 60e9, 120],
  ["h", 3600e9, Infinity],
] as const;

export function duration(ns: number): string {
  if (Math.abs(ns) < 1000) return `${Math.round(ns)} ns`;
  const [name, size] = UNITS.find(([, unit, below]) => Math.abs(ns) < unit * below) ?? UNITS[4];
  const value = ns / size;
  return `${value.toFixed(Math.abs(value) < 99.95 ? 1 : 0)} ${name}`;
}

/** For an axis, whose values are round. Minutes and hours would make them crooked. */
export function roundDuration(ns: number): string {
  const fitting = UNITS.slice(0, 3).filter(([, unit]) => Math.abs(ns) >= unit);
  const [name, size] = fitting.pop() ?? ["ns", 1];
  return ns === 0 ? "0" : `${Number((ns / size).toPrecision(4))} ${name}`;
}

export function signed(ns: number): string {
  return ns === 0 ? "0" : `${ns > 0 ? "+" : "−"}${duration(Math.abs(ns))}`;
}

const GROUPED = new Intl.NumberFormat("en");

export function count(value: number, noun?: string): string {
  const figure = GROUPED.format(value);
  return noun === undefined ? figure : `${figure} ${noun}${value === 1 ? "" : "s"}`;
}

export function percent(share: number): string {
  if (share > 0 && share < 0.001) return "<0.1%";
  return `${(share * 100).toFixed(Math.abs(share) < 0.1 ? 1 : 0)}%`;
}

export function steps(word: string, first: number, last: number): string {
  return first === last ? `${word} ${count(first)}` : `${word}s ${count(first)} to ${count(last)}`;
}

export const capital = (text: string): string => text.charAt(0).toUpperCase() + text.slice(1);

/**
 * A call path without what its functions' names and lines already tell: Fortran's modules, and
 * C++'s outer namespaces. Any other name stays whole.
 */
export function shortPath(op: string): string {
  return / > |\(.* to /.test(op) ? op.replace(/\b\w+_mod::|\b(\w+::)+(?=\w+::)/g, "") : op;
}

/** A source location's file and line, with the folder that it is in. */
export function shortSource(source: string): string {
  return source.replace(/^.+?(?=(\/[^/]*){2}$)/, "…");
}

/** Sentences of `why`, with the call paths and sources in them shortened likewise. */
export function shortProse(text: string): string {
  return shortPath(text).replace(/ \((\/[^\s()]+:\d+)\)/g, (_, path) => ` (${shortSource(path)})`);
}

/** Users' text, with control characters made visible and unable to turn the text around it. */
export function visible(text: string): string {
  return text.replace(
    /[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu,
    (character) => `\\u{${character.charCodeAt(0).toString(16)}}`,
  );
}
