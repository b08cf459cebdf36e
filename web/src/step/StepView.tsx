// One step: what happened in words, then the chain that made it late.
import { useContext, useState } from "react";
import { api, Cause, Explanation, Link, loopsOf, Run, SavedRecord } from "../api";
import { dayAndZone, timeOfDay } from "../clock";
import { OtherJobs } from "../experiment/OtherJobs";
import { ask, OVERDUE, useAnswer } from "../fetching";
import { capital, count, duration, shortProse, visible } from "../format";
import { useKeys } from "../hooks";
import { Await, Noun, Problem, StepWord } from "../parts";
import { Place, rangeOf, stepLink, viewLink, ViewProps } from "../place";
import { IS_REPORT, slowNeighbourInReport } from "../report";
import { changed, currentRoute, go, numberField, Route } from "../route";
import { StepRoutines } from "../routines/StepRoutines";
import { Causes } from "./Causes";
import { Phases } from "./Phases";
import { Waterfall } from "./Waterfall";

const NEIGHBOURS = 100;

const isFinal = (words: Explanation): boolean => words.record.state !== "pending";

function Moves(props: { place: Place; route: Route; generation: number; first: number }): JSX.Element {
  const { place, route, generation, first } = props;
  const word = useContext(StepWord);
  const [notice, setNotice] = useState<{ at: number; text: string }>();
  // Each move starts from the address, which an earlier one may have changed since this was drawn.
  const now = (): number => numberField(currentRoute(), "generation") ?? 0;
  const linkTo = (target: number): string => stepLink(place, Math.max(target, first), rangeOf(route));
  const toSlow = (side: "next" | "previous") => async (): Promise<void> => {
    const [at, address] = [now(), location.hash];
    const say = (text: string): void => setNotice({ at, text });
    try {
      const found = IS_REPORT
        ? await slowNeighbourInReport(at, side)
        : await ask(api.slowNeighbour(place, at, side), () => say(OVERDUE));
      setNotice(undefined);
      if (found.generation === null) {
        say(
          `There is no ${side === "next" ? "later" : "earlier"} slow ${word}${IS_REPORT ? " in this report" : ""}.`,
        );
      } else if (location.hash === address) {
        go(linkTo(found.generation));
      }
    } catch (error) {
      say((error as Error).message);
    }
  };
  const [before, after] = [linkTo(generation - 1), linkTo(generation + 1)];
  const press = useKeys({
    p: toSlow("previous"),
    n: toSlow("next"),
    ArrowLeft: IS_REPORT ? toSlow("previous") : () => go(linkTo(now() - 1)),
    ArrowRight: IS_REPORT ? toSlow("next") : () => go(linkTo(now() + 1)),
  });
  return (
    <div className="row">
      <button className="button" onClick={() => press("p")}>
        Previous slow {word} <kbd>p</kbd>
      </button>
      <button className="button" onClick={() => press("n")}>
        Next slow {word} <kbd>n</kbd>
      </button>
      {!IS_REPORT && (
        <>
          <a className="button" href={generation > first ? before : undefined}>
            {capital(word)} before <kbd>←</kbd>
          </a>
          <a className="button" href={after}>
            {capital(word)} after <kbd>→</kbd>
          </a>
        </>
      )}
      <span className="soft" role="status">
        {notice?.at === generation && visible(notice.text)}
      </span>
      {!IS_REPORT && (
        <a
          className="push small"
          href={viewLink("overview", place, {
            from: Math.max(generation - NEIGHBOURS, 0),
            to: generation + NEIGHBOURS,
          })}
        >
          Show among its neighbours
        </a>
      )}
    </div>
  );
}

/** The record's cause with its place in `links`, if that chain goes through it too. */
function causeIn(links: readonly Link[], { cause, chain }: SavedRecord): Cause | null {
  if (links === chain) return cause;
  const own = cause && cause.link !== null ? chain[cause.link] : undefined;
  const link = links.findIndex(
    ({ node, op, op_id }) => node === own?.node && op === own.op && op_id === own.op_id,
  );
  return cause && link >= 0 ? { ...cause, link } : null;
}

function Chains({
  place,
  route,
  words,
  record,
}: ViewProps & { words: Explanation; record: SavedRecord }): JSX.Element {
  const word = useContext(StepWord);
  const paths = [
    { links: record.chain, fold: record.fold, continues_in: record.continues_in },
    ...record.other_chains.map((links, index) => ({ links, ...record.other_chain_ends[index] })),
  ];
  const chosen = Math.min(numberField(route, "chain") ?? 0, paths.length - 1);
  const path = paths[chosen];
  if (!path || path.links.length === 0) return <></>;
  const cause = causeIn(path.links, record);
  return (
    <section className="card">
      <div className="row">
        <h2>
          {record.generations
            ? "The critical path of the one generation that mattered most"
            : "What the barrier waited for"}
        </h2>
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
              <Noun /> {links[0]?.node}
            </a>
          ))}
      </div>
      {typeof path.continues_in === "number" && (
        <a
          className="small"
          href={stepLink(
            { ...place, ...(record.generations && { barrier: record.generations.barrier, experiment: undefined }) },
            path.continues_in,
          )}
        >
          ↑ What came before is in {record.generations ? "generation" : word}{" "}
          {count(path.continues_in)}
        </a>
      )}
      <div className="sideways">
        <Waterfall
          key={`${record.generation} ${chosen}`}
          path={path}
          place={place}
          notable={[...(words.shown[chosen] ?? []), cause?.link ?? 0]}
          cause={cause}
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

/** When it ended, and for a generation under MPI, the time step in which it did. */
function When(props: { place: Place; run: Run; record: SavedRecord }): JSX.Element {
  const { place, run, record } = props;
  const steps = { ...place, barrier: loopsOf(run)[0] ?? "step" };
  const at_ns = record.triggered_ns - Math.min(record.duration_ns, 1000);
  const inStep = run.steps && !loopsOf(run).includes(place.barrier);
  const asked = useAnswer(
    inStep ? api.at(steps, `+${(at_ns / 1e9).toFixed(9)}s`) : undefined,
    false,
  );
  const step =
    asked.stale || !asked.answer || asked.answer.from_ns > at_ns ? null : asked.answer.generation;
  return (
    <p className="soft small when">
      It ended at {timeOfDay(run, record.triggered_ns)} on {dayAndZone(run, record.triggered_ns)},{" "}
      {duration(record.triggered_ns)} into the run
      {step !== null && (
        <>
          , in <a href={stepLink(steps, step)}>step {count(step)}</a>
        </>
      )}
      .
    </p>
  );
}

export function StepView(props: ViewProps): JSX.Element {
  const { place, route, live, run } = props;
  const word = useContext(StepWord);
  const generation = numberField(route, "generation");
  const asked = useAnswer(
    generation === undefined ? undefined : api.explanation(place, generation),
    live,
    isFinal,
  );
  const unsaved = props.ended && !asked.stale && asked.answer?.record.state === "pending";
  const whole = useAnswer(unsaved ? api.overview(place, { buckets: 2 }) : undefined, false).answer;
  const last = unsaved && whole && !whole.doubt ? whole.last : null;
  // An MPI program's steps begin at 1, or where it says.
  const first = useAnswer(IS_REPORT ? undefined : api.overview(place, { buckets: 2 }), false).answer?.first;
  if (generation === undefined)
    return <Problem text="This link names no step. Type a step's number at the top right." />;
  return (
    <>
      <Moves place={place} route={route} generation={generation} first={first ?? 0} />
      <Await asked={asked}>
        {(words) => (
          <>
            <section className="card story">
              <h1>
                {last !== null && generation > last ? (
                  <>
                    There is no such {word}: the run ended with{" "}
                    <a href={stepLink(place, last)}>
                      {word} {count(last)}
                    </a>
                    .
                  </>
                ) : (
                  visible(words.headline)
                )}
              </h1>
              {words.cause && <p className="lead">{visible(shortProse(words.cause))}</p>}
              {words.last && <p>{visible(shortProse(words.last))}</p>}
              {words.record.state === "saved" && run && (
                <When place={place} run={run} record={words.record} />
              )}
              {place.experiment && run && (
                <OtherJobs {...{ run, generation }} barrier={place.barrier} experiment={place.experiment} />
              )}
            </section>
            {words.record.state === "saved" && (
              <>
                <Causes place={place} record={words.record} />
                {words.record.generations && (
                  <>
                    <StepRoutines {...props} step={words.record.generation} />
                    <Phases place={place} route={route} step={words.record.generation} />
                  </>
                )}
                <Chains {...props} words={words} record={words.record} />
              </>
            )}
          </>
        )}
      </Await>
    </>
  );
}
