// The stretch of generations that a chart shows. Both ends are included.

export interface Window {
  readonly from: number;
  readonly to: number;
}

const FEWEST_STEPS = 10;

export const sizeOf = ({ from, to }: Window): number => to - from + 1;

/** A window of about `size` generations from `from`, moved and cut so as to lie in `whole`. */
export function fit(from: number, size: number, whole: Window): Window {
  const steps = Math.min(Math.max(Math.round(size), FEWEST_STEPS), sizeOf(whole));
  const first = Math.min(Math.max(Math.round(from), whole.from), whole.to - steps + 1);
  return { from: first, to: first + steps - 1 };
}

/** Scales the window by `factor`, about its middle. */
export function zoom(factor: number, shown: Window, whole: Window): Window {
  const size = Math.min(Math.max(sizeOf(shown) * factor, FEWEST_STEPS), sizeOf(whole));
  return fit(shown.from + (sizeOf(shown) - size) / 2, size, whole);
}

export function pan(share: number, shown: Window, whole: Window): Window {
  return fit(shown.from + sizeOf(shown) * share, sizeOf(shown), whole);
}
