// Numbers and names as people read them.

const UNITS: readonly (readonly [number, string])[] = [
  [3600e9, "h"],
  [60e9, "min"],
  [1e9, "s"],
  [1e6, "ms"],
  [1e3, "us"],
];

export function duration(ns: number): string {
  const unit = UNITS.find(([size]) => Math.abs(ns) >= size);
  if (!unit) return ns === 0 ? "0" : `${Math.round(ns)} ns`;
  const value = ns / unit[0];
  return `${value.toFixed(Math.abs(value) < 100 ? 1 : 0)} ${unit[1]}`;
}

/** For an axis, whose values are round. Minutes and hours would make them crooked. */
export function roundDuration(ns: number): string {
  const [size, name] = UNITS.slice(2).find(([unit]) => Math.abs(ns) >= unit) ?? [1, "ns"];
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

export function steps(first: number, last: number): string {
  return first === last ? `step ${count(first)}` : `steps ${count(first)} to ${count(last)}`;
}

/** Users' text, with control characters made visible and unable to turn the text around it. */
export function visible(text: string): string {
  return text.replace(
    /[\p{Cc}\u202a-\u202e\u2066-\u2069]/gu,
    (character) => `\\u{${character.charCodeAt(0).toString(16)}}`,
  );
}
