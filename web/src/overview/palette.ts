// A colour for each cause. It is chosen for the whole run, so zooming changes none.
import { Blamed, CauseKind } from "../api";
import { opName } from "../parts";

const HUES = 7;

export interface Palette {
  readonly legend: readonly { readonly name: string; readonly colour: string }[];
  colourOf(cause: { kind?: CauseKind; op?: string | null } | null): string;
}

const keyOf = ({ kind, op }: { kind?: CauseKind; op?: string | null }): string =>
  kind === "op" ? `op ${op}` : `other ${kind}`;

/** Takes the ops that cost most. They go by name, since a live run's ranking keeps changing. */
export function makePalette(worstOps: readonly Blamed[], node: string): Palette {
  const names = new Map(
    worstOps.map((row) => [keyOf(row), opName(row.kind ?? "op", row.op, node)]),
  );
  const keys = [...names.keys()].slice(0, HUES).sort();
  const legend = keys.map((key, hue) => ({
    name: names.get(key) ?? "",
    colour: `var(--hue-${hue})`,
  }));
  const other = { name: "other causes", colour: "var(--hue-other)" };
  const none = { name: "no cause found", colour: "var(--soft)" };
  return {
    legend: [...legend, ...(names.size > HUES ? [other] : []), none],
    colourOf: (cause) => (cause ? (legend[keys.indexOf(keyOf(cause))] ?? other) : none).colour,
  };
}
