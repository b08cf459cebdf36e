// The bar above every view: which run and barrier, which view, and a way to any step.
import { FormEvent, useState } from "react";
import { Run } from "./api";
import { visible } from "./format";
import { Place, rangeOf, stepLink, viewLink } from "./place";
import { go, link, Route } from "./route";

const TABS = [
  ["overview", "Overview"],
  ["culprits", "Who cost the most"],
  ["compare", "Compare runs"],
] as const;

export function Choice(props: {
  label: string;
  value: string;
  options: readonly string[];
  linkTo: (option: string) => string;
}): JSX.Element {
  const options = props.options.includes(props.value)
    ? props.options
    : [props.value, ...props.options];
  return (
    <label className="soft small">
      {props.label}{" "}
      <select value={props.value} onChange={(event) => go(props.linkTo(event.target.value))}>
        {options.map((option) => (
          <option key={option} value={option}>
            {visible(option)}
          </option>
        ))}
      </select>
    </label>
  );
}

function GoToStep({ place }: { place: Place }): JSX.Element {
  const [text, setText] = useState("");
  const submit = (event: FormEvent): void => {
    event.preventDefault();
    go(stepLink(place, Number(text.replace(/\D/g, ""))));
    setText("");
    (document.activeElement as HTMLElement).blur();
  };
  return (
    <form className="push" onSubmit={submit}>
      <input
        aria-label="Go to step"
        placeholder="Go to step…"
        title="A step's number"
        required
        pattern=" *[0-9][0-9, ]*"
        value={text}
        onChange={(event) => setText(event.target.value)}
      />
    </form>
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
  return (
    <header className="row">
      <a className="brand" href={viewLink("overview", place)}>
        lastin
      </a>
      <Choice
        label="Run"
        value={place.run}
        options={runs.map((one) => one.selector).reverse()}
        linkTo={(chosen) => link(view, { run: chosen })}
      />
      <Choice
        label="Barrier"
        value={place.barrier}
        options={run?.barriers ?? []}
        linkTo={(barrier) => viewLink(view, { ...place, barrier })}
      />
      {run?.state === "open" && (
        <span className="tag live" title="The run has not said that it is over">
          ● live
        </span>
      )}
      <nav>
        {TABS.map(([tab, title]) => (
          <a
            key={tab}
            href={viewLink(tab, place, rangeOf(route))}
            aria-current={tab === route.view}
          >
            {title}
          </a>
        ))}
      </nav>
      <GoToStep place={place} />
    </header>
  );
}
