// The rows of a profile by routine as a tree, and where each goes in the chart.
import { sum } from "d3-array";
import { RoutineTime } from "../api";

export interface Routine {
  /** Its callers' names and its own, as the address has them. */
  readonly path: string;
  readonly row: RoutineTime;
  readonly caller?: Routine;
  readonly callees: Routine[];
}

export interface Box {
  readonly routine: Routine;
  readonly level: number;
  /** As shares of the chart's width. */
  readonly left: number;
  readonly width: number;
}

const NARROWEST = 0.002;

export const pathOf = (names: readonly string[]): string => names.join(" > ");

/** Each row comes after that of its caller. */
export function routinesOf(rows: readonly RoutineTime[]): Routine[] {
  const byPath = new Map<string, Routine>();
  return rows.map((row) => {
    const caller = row.callers.length > 0 ? byPath.get(pathOf(row.callers)) : undefined;
    const routine = { path: pathOf([...row.callers, row.routine]), row, caller, callees: [] };
    caller?.callees.push(routine);
    byPath.set(routine.path, routine);
    return routine;
  });
}

/** Outermost first. */
export function callersOf({ caller }: Routine): Routine[] {
  return caller ? [...callersOf(caller), caller] : [];
}

/** The `zoomed` routine takes the whole width, and so do its callers. */
export function boxesOf(all: readonly Routine[], zoomed: Routine | undefined): Box[] {
  const boxes: Box[] = (zoomed ? callersOf(zoomed) : []).map((routine, level) => ({
    routine,
    level,
    left: 0,
    width: 1,
  }));
  const tops = zoomed ? [zoomed] : all.filter(({ caller }) => !caller);
  const whole_ns = sum(tops, ({ row }) => row.path_ns);
  const place = (routines: readonly Routine[], level: number, from: number): void => {
    let left = from;
    for (const routine of routines) {
      const width = routine.row.path_ns / whole_ns;
      if (!(width >= NARROWEST)) continue;
      boxes.push({ routine, level, left, width });
      place(routine.callees, level + 1, left);
      left += width;
    }
  };
  place(tops, boxes.length, 0);
  return boxes;
}

/** Those whose names have the text, but for any that another of them calls. */
export function outermostWith(all: readonly Routine[], text: string): Routine[] {
  const has = ({ row }: Routine): boolean => row.routine.toLowerCase().includes(text.toLowerCase());
  return text === "" ? [] : all.filter((one) => has(one) && !callersOf(one).some(has));
}
