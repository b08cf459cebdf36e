// Small pieces that several views use.
import { createContext, MouseEvent, ReactNode, useContext } from "react";
import { CauseKind, Culprit } from "./api";
import { componentOf, Components } from "./components";
import { Asked, doubtOf } from "./fetching";
import { capital, count, shortPath, shortSource, visible } from "./format";
import { rangeOf } from "./place";
import { changed, go, numberField, Route } from "./route";

export const LONG_NAME = 40;

/**
 * Users' text, which wraps and is never cut off, since two names may differ anywhere. <bdi> keeps a
 * right-to-left name from reordering what stands around it.
 */
export function Name({ text }: { text: string }): JSX.Element {
  const short = shortPath(text);
  return (
    <bdi className={short.length > LONG_NAME ? "name long" : "name"} title={visible(text)}>
      {visible(short)}
    </bdi>
  );
}

export function Source({ text }: { text: string }): JSX.Element {
  return (
    <bdi className="name source" title={visible(text)}>
      {visible(shortSource(text))}
    </bdi>
  );
}

/** What the run that is shown calls a node. */
export const NodeWord = createContext<"node" | "rank">("node");

/** That word, for use in a sentence or at its start. */
export function Noun(props: { capital?: boolean }): JSX.Element {
  const word = useContext(NodeWord);
  return <>{props.capital ? capital(word) : word}</>;
}

/** What the barrier that is shown counts. Under MPI only `step` counts the model's steps. */
export const StepWord = createContext<"step" | "generation">("step");

/** What a ranking calls an op, or all causes of another kind. */
export function opName(kind: CauseKind, op: string | null | undefined, node: string): string {
  return {
    op: op ?? "",
    message: "slow messages",
    relay: node === "rank" ? "pauses of ranks" : "stalled relays",
    profiler: "lastin itself",
    unknown: "waits of unknown cause",
  }[kind];
}

export function CauseWords(props: {
  cause: (Pick<Culprit, "kind" | "node" | "scope"> & Partial<Culprit>) | null;
  /** Where the op has been named already. */
  withoutOp?: boolean;
  /** There was no usual time to judge it by. */
  unjudged?: boolean;
}): JSX.Element {
  const { cause } = props;
  const word = useContext(NodeWord);
  const components = useContext(Components);
  if (!cause)
    return <span className="soft">{props.unjudged ? "not known" : "no cause found"}</span>;
  const component = componentOf(components, cause.node);
  const all = component === undefined ? `all ${word}s` : `all of ${visible(component)}`;
  const who = cause.scope === "all" ? all : `${word} ${cause.node}`;
  if (cause.kind === "profiler") return <>lastin itself</>;
  if (cause.kind === "unknown") return <>a wait of unknown cause</>;
  if (cause.kind === "relay") return <>{who} stalled</>;
  if (cause.scope === "link") return <>a slow message between hosts</>;
  if (cause.kind === "message") return <>a slow message, {who}</>;
  if (props.withoutOp) return <>on {who}</>;
  return (
    <>
      <Name text={cause.op ?? ""} /> <span className="whole">on {who}</span>
    </>
  );
}

export function Problem({ text }: { text: string | null | undefined }): JSX.Element | null {
  return text ? (
    <p className="problem" role="alert">
      {visible(text)}
    </p>
  ) : null;
}

/** What is wrong with the server or the store as a whole, which the top of the page says. */
export const PageProblem = createContext<string | null | undefined>(undefined);

/** Shows an answer once it is there, with its error or its doubt. */
export function Await<Answer extends object>(props: {
  asked: Asked<Answer>;
  children: (answer: Answer) => ReactNode;
}): JSX.Element {
  const { answer, error, stale } = props.asked;
  const problem = error ?? doubtOf(answer);
  const said = useContext(PageProblem);
  // An empty list that is in doubt does not mean that there is nothing.
  const unknown = doubtOf(answer) && (answer as { rows?: unknown[] }).rows?.length === 0;
  return (
    <>
      <Problem text={problem === said ? null : problem} />
      {(unknown || (!answer && error && error === said)) && <p className="soft">Not known.</p>}
      {!answer && !error && <p className="soft">Loading…</p>}
      {answer && !unknown && (
        <div className={stale ? "stack stale" : "stack"}>{props.children(answer)}</div>
      )}
    </>
  );
}

/** A table row that can be clicked anywhere. It should also hold the link, for the keyboard. */
export function LeadingRow({ to, children }: { to: string; children: ReactNode }): JSX.Element {
  const click = (event: MouseEvent): void => {
    if (!(event.target as Element).closest("a") && getSelection()?.isCollapsed) go(to);
  };
  return (
    <tr className="leads" onClick={click}>
      {children}
    </tr>
  );
}

export function ShareBar({
  share,
  className = "",
}: {
  share: number;
  className?: string;
}): JSX.Element {
  return <div className={`share ${className}`} style={{ width: `${Math.min(share, 1) * 100}%` }} />;
}

/** Says that a view covers only a part of the run, if it does. */
export function RangeNote({ route }: { route: Route }): JSX.Element | null {
  const { from, to } = rangeOf(route);
  const word = useContext(StepWord);
  if (from === undefined && to === undefined) return null;
  return (
    <span className="soft">
      only {from === undefined ? "from the start" : `from ${word} ${count(from)}`}
      {to !== undefined && ` to ${count(to)}`} ·{" "}
      <a href={changed(route, { from: null, to: null })}>show the whole run</a>
    </span>
  );
}

const MOST_ROWS = 1000;

/** How many rows the address asks for, or else `usual`. */
export function limitOf(route: Route, usual: number): number {
  return Math.min(numberField(route, "limit") || usual, MOST_ROWS);
}

/** Ends a list that may go on, and offers more of it. */
export function More(props: {
  route: Route;
  limit: number;
  shown: number;
  /** How many rows there are, if that is known. */
  of?: number;
  /** The most that can be had. */
  most?: number;
}): JSX.Element | null {
  const { route, limit, shown, of, most = MOST_ROWS } = props;
  if (shown < Math.min(limit, most) || shown === of) return null;
  return (
    <p className="more soft small">
      {of === undefined
        ? `The list stops at ${count(shown, "row")}, and there may be more.`
        : `These are the largest ${count(shown)} of ${count(of)}.`}{" "}
      {limit < most ? (
        <a href={changed(route, { limit: Math.min(limit * 5, most) })}>Show more</a>
      ) : (
        "The lastin command gives more with --limit."
      )}
    </p>
  );
}

/** Buttons that choose a field of the address. The first is its default. */
export function Toggle(props: {
  route: Route;
  field: string;
  options: readonly (readonly [string, ReactNode])[];
}): JSX.Element {
  const { route, field, options } = props;
  const chosen = route.fields.get(field) ?? options[0]?.[0];
  return (
    <span className="toggle">
      {options.map(([value, title]) => (
        <a
          key={value}
          className="button"
          aria-current={value === chosen}
          href={changed(route, { [field]: value })}
        >
          {title}
        </a>
      ))}
    </span>
  );
}
