import { RefObject, useCallback, useEffect, useLayoutEffect, useRef, useState } from "react";

/** The width of an element, in pixels; 0 until it has been laid out. */
export function useWidth<Kind extends Element>(): [RefObject<Kind>, number] {
  const element = useRef<Kind>(null);
  const [width, setWidth] = useState(0);
  useLayoutEffect(() => {
    const target = element.current;
    if (!target) return undefined;
    const measure = (): void => setWidth(Math.floor(target.getBoundingClientRect().width));
    measure();
    const observer = new ResizeObserver(measure);
    observer.observe(target);
    return () => observer.disconnect();
  }, []);
  return [element, width];
}

export type KeyActions = Readonly<Record<string, () => void | Promise<void>>>;

/**
 * Actions by KeyboardEvent.key, which rest while the user types in a field. No press is lost: each
 * waits until the view is `ready` and those before it are done. The result presses a key.
 */
export function useKeys(actions: KeyActions, ready = true): (key: string) => void {
  const { current: keys } = useRef({ actions, ready, waiting: [] as string[], busy: false });
  const act = useCallback(async (): Promise<void> => {
    if (keys.busy) return;
    keys.busy = true;
    while (keys.ready && keys.waiting.length > 0)
      await keys.actions[keys.waiting.shift() ?? ""]?.();
    keys.busy = false;
  }, [keys]);
  const press = useCallback(
    (key: string): void => {
      keys.waiting.push(key);
      void act();
    },
    [keys, act],
  );
  useEffect(() => {
    Object.assign(keys, { actions, ready });
    void act();
  });
  useEffect(() => {
    const onKey = (event: KeyboardEvent): void => {
      if (event.target instanceof HTMLInputElement || !(event.key in keys.actions)) return;
      if (event.altKey || event.ctrlKey || event.metaKey) return;
      event.preventDefault(); // Or a list of runs that has the focus would choose another.
      press(event.key);
    };
    addEventListener("keydown", onKey);
    return () => {
      removeEventListener("keydown", onKey);
      keys.ready = false;
    };
  }, [keys, press]);
  return press;
}
