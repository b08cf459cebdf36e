// Names such as exp-*, which stand for a chain of jobs.
import { Run } from "../api";
import { IS_REPORT } from "../report";

/** A run's own name may have wildcards too. */
export function isPattern(name: string | null, runs: readonly Run[]): boolean {
  if (IS_REPORT || name === null || /@[0-9a-f]{16}$/.test(name)) return false;
  return /[*?[]/.test(name) && !runs.some(({ run }) => run === name);
}

const stemOf = (run: Run): string => run.run.replace(/\d+$/, "");
const quoted = (text: string): string => text.replace(/[*?[\\]/g, "\\$&");

/** For the runs whose names differ from this one's at most in a last number, if there are any. */
export function patternOf(run: Run, runs: readonly Run[]): string | undefined {
  const alike = runs.filter((other) => stemOf(other) === stemOf(run));
  if (alike.length < 2) return undefined;
  const requeued = alike.every((other) => other.run === run.run);
  return requeued ? `${quoted(run.run)}@*` : `${quoted(stemOf(run))}*`;
}
