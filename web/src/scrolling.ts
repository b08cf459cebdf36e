// A new view starts at its top, and Back or Forward returns to where a view was left. The browser
// cannot do that itself, since a view has its height only once the server has answered.
import { currentRoute } from "./route";

/** By entry of the browser's history, whose state is a number of its own. */
const positions = new Map<number, number>();
let entry = 0;
let view = "";
/** Where restore() last got to. While the page is still there, the user has not scrolled. */
let restoredTo: number | undefined;

function restore(): void {
  if (restoredTo === undefined) return;
  scrollTo(0, positions.get(entry) ?? 0);
  restoredTo = scrollY;
}

function arrive(): void {
  if (history.state === null) history.replaceState(Math.random(), "");
  if (entry === history.state) return;
  entry = history.state;
  if (!positions.has(entry)) positions.set(entry, view === currentRoute().view ? scrollY : 0);
  view = currentRoute().view;
  restoredTo = scrollY;
  restore();
}

function notePosition(): void {
  const end = document.documentElement.scrollHeight - innerHeight;
  // A page that shrinks is scrolled too.
  if (restoredTo !== undefined && Math.abs(scrollY - Math.min(restoredTo, end)) <= 1) return;
  restoredTo = undefined;
  positions.set(entry, scrollY);
}

export function manageScrolling(): void {
  history.scrollRestoration = "manual";
  addEventListener("hashchange", arrive);
  addEventListener("scroll", notePosition);
  new ResizeObserver(restore).observe(document.body);
  arrive();
}
