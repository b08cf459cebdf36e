// Asking the server, and asking again while a run is live or the answer is in doubt.
import { useEffect, useState } from "react";
import { answerInReport, IS_REPORT } from "./report";
import { encode, Fields } from "./route";

const ASK_AGAIN_MS = 1000;
// A costly question is asked less often, so that a live view takes a third of a core at most.
const REST_PER_WORK = 2;
const OVERDUE_MS = 4000;
// A connection can die without a word, as a tunnel's does when a laptop sleeps.
const GIVE_UP_MS = 60_000;

const UNREACHABLE = "The server does not answer. Is “lastin serve” still running? Trying again…";
export const OVERDUE = "The server is taking long to answer. It may be busy, suspended or cut off.";
export const NEEDS_TOKEN = "This viewer needs its token.";

/** The path of a request. Its type says what the server answers there. */
export type Url<Answer> = string & { readonly answer?: Answer };

export function apiUrl<Answer>(
  parts: readonly (string | number)[],
  fields: Fields = {},
): Url<Answer> {
  const token = new URLSearchParams(location.search).get("token");
  return `api/${parts.map(encodeURIComponent).join("/")}?${encode({ ...fields, token })}`;
}

export async function ask<Answer>(
  url: Url<Answer>,
  onOverdue: () => void,
  signal?: AbortSignal,
): Promise<Answer> {
  if (IS_REPORT) return answerInReport(url);
  const request = new AbortController();
  const cancel = (): void => request.abort();
  const timers = [setTimeout(onOverdue, OVERDUE_MS), setTimeout(cancel, GIVE_UP_MS)];
  signal?.addEventListener("abort", cancel);
  let response: Response;
  let body;
  try {
    response = await fetch(url, { signal: request.signal });
    body = await response.json();
  } catch {
    throw new Error(UNREACHABLE);
  } finally {
    timers.forEach(clearTimeout);
    signal?.removeEventListener("abort", cancel);
  }
  if (!response.ok) throw new Error(response.status === 401 ? NEEDS_TOKEN : body.error);
  return body;
}

export interface Asked<Answer> {
  /** The latest answer. It stays while the next is on its way, so that nothing flickers. */
  readonly answer?: Answer;
  readonly error?: string;
  /** The answer is to an earlier question. */
  readonly stale: boolean;
}

/** Why an answer may lack something: which collectors are missing. */
export const doubtOf = (answer: unknown): string | undefined =>
  (answer as { doubt?: string | null } | undefined)?.doubt ?? undefined;

/** It asks again after an error or a doubt, and while `live` until an answer `isFinal`. */
export function useAnswer<Answer>(
  url: Url<Answer> | undefined,
  live: boolean,
  isFinal?: (answer: Answer) => boolean,
): Asked<Answer> {
  const [state, setState] = useState<{ url?: string; answer?: Answer; error?: string }>({});
  useEffect(() => {
    if (url === undefined) return undefined;
    const abort = new AbortController();
    let timer: number | undefined;
    const fail = (error: string): void =>
      setState((old) => ({ url, error, answer: old.url === url ? old.answer : undefined }));
    const poll = async (): Promise<void> => {
      if (abort.signal.aborted) return;
      let rest_ms = ASK_AGAIN_MS;
      try {
        const began = performance.now();
        const answer = await ask(url, () => fail(OVERDUE), abort.signal);
        const took_ms = Math.min(performance.now() - began, OVERDUE_MS);
        rest_ms = Math.max(rest_ms, REST_PER_WORK * took_ms);
        if (abort.signal.aborted) return;
        setState({ url, answer });
        if (isFinal?.(answer) || !(live || doubtOf(answer))) return;
      } catch (error) {
        if (abort.signal.aborted) return;
        fail((error as Error).message);
      }
      if (IS_REPORT) return;
      // A hidden tab gets no frames, and so leaves the server alone.
      timer = setTimeout(() => requestAnimationFrame(poll), rest_ms);
    };
    void poll();
    return () => {
      abort.abort();
      clearTimeout(timer);
    };
  }, [url, live, isFinal]);
  const stale = state.url !== url;
  return { answer: state.answer, error: stale ? undefined : state.error, stale };
}
