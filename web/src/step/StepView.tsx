// One step: what happened in words, then the chain that made it late.
import { useState } from "react";
import { api, Explanation, SavedRecord } from "../api";
import { ask, useAnswer } from "../fetching";
import { count, visible } from "../format";
import { useKeys } from "../hooks";
import { Await, Problem } from "../parts";
import { Place, stepLink, viewLink, ViewProps } from "../place";
import { changed, go, numberField } from "../route";
import { Waterfall } from "./Waterfall";

const NEIGHBOURS = 100;

const isFinal = (words: Explanation): boolean => words.record.state !== "pending";

function Moves({ place, generation }: { place: Place; generation: number }): JSX.Element {
  const [notice, setNotice] = useState<{ at: number; text: string }>();
  const toSlow = (side: "next" | "previous") => async (): Promise<void> => {
    try {
      const found = (await ask(api.slowNeighbour(place, generation, side))).generation;
      if (found !== null) go(stepLink(place, found));
      else
        setNotice({
          at: generation,
          text: `There is no ${side === "next" ? "later" : "earlier"} slow step.`,
        });
    } catch (error) {
      setNotice({ at: generation, text: (error as Error).message });
    }
  };
  const before = stepLink(place, Math.max(generation - 1, 0));
  const after = stepLink(place, generation + 1);
  useKeys({
    p: toSlow("previous"),
    n: toSlow("next"),
    ArrowLeft: () => go(before),
    ArrowRight: () => go(after),
  });
  return (
    <div className="row">
      <button className="button" onClick={toSlow("previous")}>
        Previous slow step <kbd>p</kbd>
      </button>
      <button className="button" onClick={toSlow("next")}>
        Next slow step <kbd>n</kbd>
      </button>
      <a className="button" href={generation > 0 ? before : undefined}>
        Step before <kbd>←</kbd>
      </a>
      <a className="button" href={after}>
        Step after <kbd>→</kbd>
      </a>
      <span className="soft" role="status">
        {notice?.at === generation && visible(notice.text)}
      </span>
      <a
        className="push small"
        href={viewLink("overview", place, {
          from: Math.max(generation - NEIGHBOURS, 0),
          to: generation + NEIGHBOURS,
        })}
      >
        Show among its neighbours
      </a>
    </div>
  );
}

function Chains({
  place,
  route,
  words,
  record,
}: ViewProps & { words: Explanation; record: SavedRecord }): JSX.Element {
  const paths = [
    { links: record.chain, fold: record.fold, continues_in: record.continues_in },
    ...record.other_chains.map((links, index) => ({ links, ...record.other_chain_ends[index] })),
  ];
  const chosen = Math.min(numberField(route, "chain") ?? 0, paths.length - 1);
  const path = paths[chosen];
  if (!path || path.links.length === 0) return <></>;
  return (
    <section className="card">
      <div className="row">
        <h2>What the barrier waited for</h2>
        <span className="soft small">
          {count(path.links.length, "op")}, each waiting for the one before
        </span>
        <span className="push soft small">{paths.length > 1 && "The way to"}</span>
        {paths.length > 1 &&
          paths.map(({ links }, chain) => (
            <a
              key={chain}
              className="button"
              aria-current={chain === chosen}
              href={changed(route, { chain })}
            >
              node {links[0]?.node}
            </a>
          ))}
      </div>
      {typeof path.continues_in === "number" && (
        <a className="small" href={stepLink(place, path.continues_in)}>
          ↑ What came before is in step {count(path.continues_in)}
        </a>
      )}
      <div className="sideways">
        <Waterfall
          key={`${record.generation} ${chosen}`}
          path={path}
          place={place}
          notable={words.shown[chosen] ?? []}
          cause={chosen === 0 ? record.cause : null}
        />
      </div>
      <div className="row key small">
        <span>
          <i className="work" />
          work
        </span>
        <span>
          <i className="work waiting" />
          waiting
        </span>
        <span>
          <i className="blamed" />
          the cause: time beyond the usual
        </span>
        <span>
          <i className="excess" />
          also unusual
        </span>
        <span>
          <b className="arrow">→</b> message
        </span>
        <span>
          <b className="arrow">⇢</b> barrier
        </span>
      </div>
      {chosen === 0 &&
        words.notes.map((note) => (
          <p key={note} className="soft small">
            {visible(note)}
          </p>
        ))}
    </section>
  );
}

export function StepView(props: ViewProps): JSX.Element {
  const { place, route, live } = props;
  const generation = numberField(route, "generation");
  const asked = useAnswer(
    generation === undefined ? undefined : api.explanation(place, generation),
    live,
    isFinal,
  );
  if (generation === undefined)
    return <Problem text="This link names no step. Type a step's number at the top right." />;
  return (
    <>
      <Moves place={place} generation={generation} />
      <Await asked={asked}>
        {(words) => (
          <>
            <section className="card story">
              <h1>{visible(words.headline)}</h1>
              {words.cause && <p className="lead">{visible(words.cause)}</p>}
              {words.last && <p>{visible(words.last)}</p>}
              {words.record.state === "saved" && words.record.cause && (
                <a
                  className="small"
                  href={viewLink("steps", place, { node: words.record.cause.node })}
                >
                  All steps that node {words.record.cause.node} delayed
                </a>
              )}
            </section>
            {words.record.state === "saved" && (
              <Chains {...props} words={words} record={words.record} />
            )}
          </>
        )}
      </Await>
    </>
  );
}
