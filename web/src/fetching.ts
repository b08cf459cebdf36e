// Asking the server, and asking again while a run is live.
import { useEffect, useState } from "react";
import { encode, Fields } from "./route";

const LIVE_REFRESH_MS = 1000;

/** The path of a request. Its type says what the server answers there. */
export type Url<Answer> = string & { readonly answer?: Answer };

export function apiUrl<Answer>(
  parts: readonly (string | number)[],
  fields: Fields = {},
): Url<Answer> {
  const token = new URLSearchParams(location.search).get("token");
  return `api/${parts.map(encodeURIComponent).join("/")}?${encode({ ...fields, token })}`;
}

export async function ask<Answer>(url: Url<Answer>, signal?: AbortSignal): Promise<Answer> {
  const response = await fetch(url, { signal }).catch(() => {
    throw new Error("The server does not answer. Is “lastin serve” still running?");
  });
  const body = await response.json();
  if (!response.ok) throw new Error(body.error);
  return body;
}

export interface Asked<Answer> {
  /** The latest answer. It stays while the next is on its way, so that nothing flickers. */
  readonly answer?: Answer;
  readonly error?: string;
  /** The answer is to an earlier question. */
  readonly stale: boolean;
}

/** While `live`, it asks again and again, until an answer `isFinal`. */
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
    const poll = async (): Promise<void> => {
      if (abort.signal.aborted) return;
      try {
        const answer = await ask(url, abort.signal);
        setState({ url, answer });
        if (isFinal?.(answer)) return;
      } catch (error) {
        if (abort.signal.aborted) return;
        const { message } = error as Error;
        setState((old) => ({
          url,
          error: message,
          answer: old.url === url ? old.answer : undefined,
        }));
      }
      // A hidden tab gets no frames, and so leaves the server alone.
      if (live) timer = setTimeout(() => requestAnimationFrame(poll), LIVE_REFRESH_MS);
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
