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
  if (alike.every((other) => other.run === run.run)) return `${quoted(run.run)}@*`;
  const stem = stemOf(run);
  const digits = run.run.length - stem.length;
  // A shell's pattern cannot ask for just digits, so the first of these that takes no other will do.
  const endings: [string, RegExp][] = [
    ["*", /^/],
    ["*[0-9]", /\d$/],
    ["[0-9]".repeat(digits), new RegExp(`^\\d{${digits}}$`)],
  ];
  const fitting = endings.find(([, ending]) =>
    runs.every(
      (one) => (one.run.startsWith(stem) && ending.test(one.run.slice(stem.length))) === alike.includes(one),
    ),
  );
  return fitting && quoted(stem) + fitting[0];
}
