// The components of the coupled job that is shown. Any other run has none.
import { createContext } from "react";
import { Component } from "./api";

export const Components = createContext<readonly Component[]>([]);

export function componentOf(components: readonly Component[], rank: number): string | undefined {
  const holdsIt = (range: string): boolean => {
    const [first = 0, last] = range.split("-").map(Number);
    return first <= rank && rank <= (last ?? first);
  };
  return components.find(({ ranks }) => ranks.split(",").some(holdsIt))?.component;
}
