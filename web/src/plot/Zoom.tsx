// Choosing the window of steps that a view shows, by buttons, keys or a drag.
import { ReactNode, useContext, useEffect } from "react";
import { Overview } from "../api";
import { Asked } from "../fetching";
import { useKeys } from "../hooks";
import { StepWord, Toggle } from "../parts";
import { rangeOf, ViewProps } from "../place";
import { IS_REPORT } from "../report";
import { changed, currentRoute, go, redirect, Route } from "../route";
import { fit, pan, Window, zoom } from "./window";

const MOVES = [
  { key: "ArrowLeft", label: "←", title: "Earlier (←)", move: pan.bind(null, -0.5) },
  { key: "ArrowRight", label: "→", title: "Later (→)", move: pan.bind(null, 0.5) },
  { key: "+", label: "+", title: "Zoom in (+)", move: zoom.bind(null, 0.25) },
  { key: "-", label: "−", title: "Zoom out (-)", move: zoom.bind(null, 4) },
  { key: "0", label: "Whole run", title: "The whole run (0)", move: zoom.bind(null, Infinity) },
].filter(() => !IS_REPORT);

/** A window that reaches the end is left open there, so that it follows a live run. */
function windowLink(route: Route, { from, to }: Window, whole: Window): string {
  return changed(route, {
    from: from === whole.from ? null : from,
    to: to === whole.to ? null : to,
  });
}

/**
 * Where a move leads, if anywhere. It starts from the address and not from the chart, which on a
 * slow link is some moves behind.
 */
function moveLink(
  route: Route,
  { move }: (typeof MOVES)[number],
  whole: Window,
): string | undefined {
  const { from = whole.from, to = whole.to } = rangeOf(route);
  const target = move({ from, to }, whole);
  return target.from === from && target.to === to ? undefined : windowLink(route, target, whole);
}

export interface Zoom {
  readonly shown: Window;
  readonly buttons: ReactNode;
  /** A report has only the whole run. */
  readonly select?: (from: number, size: number) => void;
}

/** Nothing while the answer has not come, or if it has no steps in the address's window. */
export function useZoom(
  { route, live, ended }: ViewProps,
  asked: Asked<Overview>,
): Zoom | undefined {
  const word = useContext(StepWord);
  const { first = null, last = null, from = null, to = null, doubt } = asked.answer ?? {};
  const whole = first === null || last === null ? undefined : { from: first, to: last };
  const act = (move: (typeof MOVES)[number]) => (): void => {
    const target = whole && moveLink(currentRoute(), move, whole);
    if (target) go(target);
  };
  useKeys(Object.fromEntries(MOVES.map((move) => [move.key, act(move)])), whole !== undefined);
  // Otherwise a link near the end of a finished run would show steps that never ran as pending.
  const wanted = rangeOf(route);
  const overshoots =
    whole && !live && !doubt && (wanted.from ?? 0) <= whole.to && (wanted.to ?? 0) > whole.to;
  useEffect(() => {
    if (overshoots) redirect(route, { to: null });
  }, [overshoots, route]);
  if (!whole || from === null || to === null || (ended && from > whole.to)) return undefined;
  return {
    shown: { from, to },
    select: IS_REPORT
      ? undefined
      : (at, size) => go(windowLink(route, fit(at, size, whole), whole)),
    buttons: (
      <>
        <Toggle
          route={route}
          field="axis"
          options={[
            ["number", `By ${word}`],
            ["clock", "By time of day"],
          ]}
        />
        {MOVES.map((move) => (
          <a
            key={move.key}
            className="button"
            title={move.title}
            href={moveLink(route, move, whole)}
          >
            {move.label}
          </a>
        ))}
      </>
    ),
  };
}

/** What stands in for a view that has no window. */
export function NoSteps(props: { route: Route; overview: Overview; live: boolean }): JSX.Element {
  const { route, overview, live } = props;
  const word = useContext(StepWord);
  if (overview.doubt) return <p className="soft">Not known.</p>;
  if (overview.last === null) return <p>No {word} has been saved{live && " so far"}.</p>;
  return (
    <p>
      The run has no such {word}s.{" "}
      <a href={changed(route, { from: null, to: null })}>Show the whole run</a>
    </p>
  );
}
