// The bar above every view: which run and barrier, which view, and a way to any step.
import { FormEvent, useContext, useRef, useState } from "react";
import { api, barriersOf, Run } from "./api";
import { dayAndZone, timeOfDay } from "./clock";
import { Components } from "./components";
import { patternOf } from "./experiment/pattern";
import { ask, OVERDUE, useAnswer } from "./fetching";
import { count, visible } from "./format";
import { PageProblem, StepWord } from "./parts";
import { fullName, Place, Range, rangeOf, stepLink, typedStep, viewLink } from "./place";
import { IS_REPORT } from "./report";
import { go, link, Route } from "./route";

const TABS = [
  ["overview", "Overview"],
  ["time", "Where the time went"],
  ["culprits", "Who cost the most"],
  ["compare", "Compare runs"],
] as const;

/** Values, and what each is shown as. */
type Options = readonly (readonly [string, string])[];

export const runOptions = (runs: readonly Run[]): Options =>
  runs.map((run) => [fullName(run), run.selector + (run.job ? ` (job ${run.job})` : "")]);

export function Choice(props: {
  label: string;
  value: string;
  options: Options;
  linkTo: (option: string) => string;
}): JSX.Element {
  const { value } = props;
  const options = props.options.some(([option]) => option === value)
    ? props.options
    : [[value, value] as const, ...props.options];
  // Only someone who goes through the list by ↑ and ↓ needs it to keep the focus.
  const stepping = useRef(false);
  return (
    <label className="soft small">
      {props.label}{" "}
      <select
        value={value}
        onKeyDown={(event) => (stepping.current = ["ArrowUp", "ArrowDown"].includes(event.key))}
        onPointerDown={() => (stepping.current = false)}
        onChange={({ target }) => {
          go(props.linkTo(target.value));
          if (!stepping.current) target.blur();
        }}
      >
        {options.map(([option, shown]) => (
          <option key={option} value={option}>
            {visible(shown)}
          </option>
        ))}
      </select>
    </label>
  );
}

const STATE_WORDS = {
  running: "● live",
  waiting: "waiting",
  stalled: "stalled",
  root_silent: "not answering",
  unknown: "state unknown",
};

/** What `lastin status` says of a run that has not ended: of this barrier, or one that is held up. */
function LiveState({ place }: { place: Place }): JSX.Element | null {
  const { answer, error, stale } = useAnswer(api.status(place), true);
  const pageProblem = useContext(PageProblem);
  if (stale) return null;
  const rows = error || !answer ? [] : answer.rows;
  const heldUp = rows.filter((row) => row.state !== "running");
  const hang = rows.find((one) => one.kind === "hang");
  const row = hang ?? heldUp.find((one) => one.barrier === place.barrier) ?? heldUp[0] ?? rows[0];
  const [headline, ...groups] = row?.text.trim().split("\n") ?? [];
  const state = row?.state ?? "unknown";
  return (
    <>
      <span className={`tag state ${state}`}>{STATE_WORDS[state]}</span>
      {state !== "running" && (row || !pageProblem) && (
        <p className="status small" role="status">
          {visible(headline ?? error ?? "No barrier of this run is being recorded.")}
          {groups.map((line) => (
            <span key={line}>
              <br />
              {visible(line)}
            </span>
          ))}
        </p>
      )}
    </>
  );
}

function GoToStep({ place, range }: { place: Place; range: Range }): JSX.Element {
  const [text, setText] = useState("");
  const word = useContext(StepWord);
  const input = useRef<HTMLInputElement>(null);
  const complain = (words: string): void => {
    input.current?.setCustomValidity(words);
    input.current?.reportValidity();
  };
  const submit = async (event: FormEvent): Promise<void> => {
    event.preventDefault();
    try {
      const typed = typedStep(text);
      const generation =
        typed ?? (await ask(api.at(place, text.trim()), () => complain(OVERDUE))).generation;
      go(
        typed !== undefined && place.experiment
          ? link("overview", { run: place.experiment, generation })
          : stepLink(place, generation, range),
      );
      setText("");
      input.current?.blur();
    } catch (error) {
      complain((error as Error).message);
    }
  };
  return (
    <form className="push" onSubmit={submit}>
      <input
        ref={input}
        aria-label={`Go to ${word}`}
        placeholder="Go to step, time"
        title={`A ${word}'s number, a time of day, or a time from the start such as +90m`}
        required
        value={text}
        onChange={({ target }) => {
          target.setCustomValidity("");
          setText(target.value);
        }}
      />
    </form>
  );
}

function ComponentChoice({ place, view }: { place: Place; view: string }): JSX.Element | null {
  const components = useContext(Components).filter((one) => one.steps !== null);
  if (components.length === 0 || place.barrier !== "step") return null;
  return (
    <Choice
      label="of"
      value={place.component ?? components.find((one) => one.shown)?.component ?? "the whole job"}
      options={components.map(({ component }) => [component, component])}
      linkTo={(component) => viewLink(view, { ...place, component, experiment: undefined })}
    />
  );
}

function ReportOf({ run }: { run: Run }): JSX.Element {
  const launch = { ...run, set_up_ns: 0 };
  const shown = useContext(Components).find((one) => one.shown);
  return (
    <span className="soft">
      report on {shown && `${visible(shown.component)} in `}
      <b>{visible(run.run)}</b>: {count(run.nodes, run.mpi ? "rank" : "node")} from{" "}
      {timeOfDay(launch, 0)} on {dayAndZone(launch, 0)}
      {run.state === "open" && ", written before the run ended"}
    </span>
  );
}

export function Header(props: {
  runs: readonly Run[];
  run?: Run;
  place: Place;
  route: Route;
}): JSX.Element {
  const { runs, run, place, route } = props;
  const view = route.view === "step" || route.view === "steps" ? "overview" : route.view;
  const experiment = run && !IS_REPORT && patternOf(run, runs);
  const wayBack = view === route.view ? {} : rangeOf(route);
  return (
    <header className="row">
      <a className="brand" href={viewLink("overview", place, wayBack)}>
        lastin
      </a>
      {IS_REPORT ? (
        run && <ReportOf run={run} />
      ) : (
        <>
          <Choice
            label="Run"
            value={place.run}
            options={runOptions([...runs].reverse())}
            linkTo={(chosen) => link(view, { run: chosen })}
          />
          <Choice
            label="Barrier"
            value={place.barrier}
            options={barriersOf(run).map((name) => [name, name])}
            linkTo={(barrier) => viewLink(view, { ...place, barrier, experiment: undefined })}
          />
          <ComponentChoice place={place} view={view} />
          {run?.state === "open" && <LiveState place={place} />}
        </>
      )}
      <nav>
        {TABS.filter(([tab]) => !IS_REPORT || tab !== "compare").map(([tab, title]) => (
          <a key={tab} href={viewLink(tab, place, rangeOf(route))} aria-current={tab === route.view}>
            {title}
          </a>
        ))}
        {experiment && <a href={link("overview", { run: experiment })}>All jobs</a>}
      </nav>
      {!IS_REPORT && <GoToStep place={place} range={rangeOf(route)} />}
    </header>
  );
}
