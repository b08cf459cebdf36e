// The answers that `lastin report` has put into the page, which then needs no server.

export const NOT_IN_REPORT =
  "That is not in this report, which holds the views of the whole run and its slowest steps. " +
  "For the rest, run “lastin serve” or “lastin why” on the run's store.";

const element = document.getElementById("report");
export const IS_REPORT = element !== null;

/** A question without the parameters that only say how much of the answer is wanted, or whose. */
function keyOf(question: string): string {
  const [path, query] = question.replace(/^api\/(runs\/[^/]*\/barriers\/[^/]*\/)?/, "").split("?");
  const fields = new URLSearchParams(query);
  for (const name of ["limit", "buckets", "columns", "rows", "run", "barrier", "token"])
    fields.delete(name);
  fields.sort();
  return `${path}?${fields}`;
}

const packed = new Map(
  Object.entries<string>(JSON.parse(element?.textContent ?? "{}")).map(([question, answer]) => [
    keyOf(question),
    answer,
  ]),
);

// This TypeScript's library does not have it yet.
declare const DecompressionStream: new (format: string) => TransformStream;

/** There is a server, or the report holds the answer. */
export const canAsk = (url: string): boolean => !IS_REPORT || packed.has(keyOf(url));

export async function answerInReport<Answer>(url: string): Promise<Answer> {
  const digits = packed.get(keyOf(url));
  if (digits === undefined) throw new Error(NOT_IN_REPORT);
  const bytes = new Response(Uint8Array.from(atob(digits), (byte) => byte.charCodeAt(0)));
  const text = bytes.body?.pipeThrough(new DecompressionStream("deflate-raw"));
  const answer = await new Response(text).json();
  const limit = new URLSearchParams(url.split("?")[1]).get("limit");
  return limit === null ? answer : { ...answer, rows: answer.rows.slice(0, Number(limit)) };
}

/** The nearest slow step whose record it holds. */
export async function slowNeighbourInReport(
  at: number,
  side: "next" | "previous",
): Promise<{ generation: number | null }> {
  const { generations } = await answerInReport<{ generations: number[] }>("slow");
  const beyond = generations.filter((one) => (side === "next" ? one > at : one < at));
  return { generation: (side === "next" ? beyond[0] : beyond.pop()) ?? null };
}
