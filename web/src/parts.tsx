// Small pieces that several views use.
import { MouseEvent, ReactNode } from "react";
import { CauseKind, Culprit } from "./api";
import { Asked } from "./fetching";
import { count, visible } from "./format";
import { rangeOf } from "./place";
import { changed, go, Route } from "./route";

/** Users' text. <bdi> keeps a right-to-left name from reordering what stands around it. */
export function Name({ text }: { text: string }): JSX.Element {
  return (
    <bdi className="name" title={visible(text)}>
      {visible(text)}
    </bdi>
  );
}

/** What a ranking calls an op, or all causes of another kind. */
export function opName(kind: CauseKind, op: string | null | undefined): string {
  return { op: op ?? "", message: "slow messages", relay: "stalled nodes" }[kind];
}

export function CauseWords({ cause }: { cause: Culprit | null }): JSX.Element {
  if (!cause) return <span className="soft">nothing unusual</span>;
  if (cause.kind === "relay") return <>node {cause.node} stalled</>;
  if (cause.kind === "message") return <>a slow message, node {cause.node}</>;
  return (
    <>
      <Name text={cause.op ?? ""} /> on node {cause.node}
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

/** Shows an answer once it is there, with its error or its doubt. */
export function Await<Answer extends object>(props: {
  asked: Asked<Answer>;
  children: (answer: Answer) => ReactNode;
}): JSX.Element {
  const { answer, error, stale } = props.asked;
  const doubt = (answer as { doubt?: string | null } | undefined)?.doubt;
  return (
    <>
      <Problem text={error ?? doubt} />
      {!answer && !error && <p className="soft">Loading…</p>}
      {answer && <div className={stale ? "stack stale" : "stack"}>{props.children(answer)}</div>}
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
  if (from === undefined && to === undefined) return null;
  return (
    <span className="soft">
      only {from === undefined ? "from the start" : `from step ${count(from)}`}
      {to !== undefined && ` to ${count(to)}`} ·{" "}
      <a href={changed(route, { from: null, to: null })}>show the whole run</a>
    </span>
  );
}

const MOST_ROWS = 1000;

/** Offers a longer ranking, if there may be more of it. */
export function More({
  route,
  limit,
  shown,
}: {
  route: Route;
  limit: number;
  shown: number;
}): JSX.Element | null {
  if (shown < limit || limit >= MOST_ROWS) return null;
  return (
    <p className="small">
      <a href={changed(route, { limit: Math.min(limit * 5, MOST_ROWS) })}>Show more</a>
    </p>
  );
}
