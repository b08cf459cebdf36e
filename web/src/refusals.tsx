// What stands in for a view that cannot be shown.
import { Component, FormEvent, ReactNode, useState } from "react";
import { Run } from "./api";
import { NEEDS_TOKEN } from "./fetching";
import { Name, Problem } from "./parts";
import { fullName } from "./place";
import { IS_REPORT } from "./report";
import { link } from "./route";

export function DeadEnd({ text }: { text: string }): JSX.Element {
  return (
    <>
      <Problem text={text} />
      <a href="#/">{IS_REPORT ? "Show the overview" : "Show the newest run"}</a>
    </>
  );
}

/** React would otherwise blank the page when a view throws. */
export class Boundary extends Component<{ children: ReactNode }, { error?: Error }> {
  state: { error?: Error } = {};
  private retry = (): void => this.setState({ error: undefined });

  static getDerivedStateFromError(error: Error): { error: Error } {
    return { error };
  }
  componentDidMount(): void {
    addEventListener("hashchange", this.retry);
  }
  componentWillUnmount(): void {
    removeEventListener("hashchange", this.retry);
  }
  render(): ReactNode {
    const { error } = this.state;
    if (!error) return this.props.children;
    return <DeadEnd text={`The viewer failed to show this: ${error.message}`} />;
  }
}

export function GoneRun({ name, runs }: { name: string; runs: readonly Run[] }): JSX.Element {
  const namesake = runs.filter((run) => run.run === name).pop();
  return (
    <>
      <DeadEnd
        text={`This link's run, ${name}, is gone: it was deleted, or is in another store.`}
      />
      {namesake && (
        <a href={link("overview", { run: fullName(namesake) })}>
          Show the other run named <Name text={name} />, which started at {namesake.started}
        </a>
      )}
    </>
  );
}

export function TokenForm(): JSX.Element {
  const [text, setText] = useState("");
  const submit = (event: FormEvent): void => {
    event.preventDefault();
    const inLink = new URLSearchParams(/\?([^#]*)/.exec(text)?.[1]).get("token");
    location.search = new URLSearchParams({ token: inLink ?? text.trim() }).toString();
  };
  return (
    <form className="card narrow" onSubmit={submit}>
      <h1 role="alert">{NEEDS_TOKEN}</h1>
      <p>
        {location.search.includes("token=") && "The one in this link is wrong, or out of date. "}
        Whoever started “lastin serve” has a link with the token, which it printed.
      </p>
      <input
        aria-label="Token"
        placeholder="Paste that link, or the token, and press Enter"
        required
        value={text}
        onChange={(event) => setText(event.target.value)}
      />
    </form>
  );
}
