// Times of day, in the zone of the machine that read the store: as `lastin why --at` takes them.
import { range, tickStep } from "d3-array";
import { Run } from "./api";

const SECOND_NS = 1e9;
const DAY_S = 86_400;
const STRIDES_S = [10, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10_800, 21_600, 43_200];

const localSeconds = (run: Run, ns: number): number =>
  (run.started_unix_ns + (run.set_up_ns ?? 0) + ns) / SECOND_NS + run.utc_offset_s;

/** If the store does not say when the set-up ended, times count from there, and begin with a +. */
const clockSeconds = (run: Run, ns: number): number =>
  run.set_up_ns === null ? ns / SECOND_NS : localSeconds(run, ns);
const sign = (run: Run): string => (run.set_up_ns === null ? "+" : "");

/** Such as 2027-01-06T14:30:05.000Z, in which the Z means nothing. */
const iso = (local_s: number): string => new Date(Math.round(local_s * 1000)).toISOString();

export const timeOfDay = (run: Run, ns: number): string =>
  sign(run) + iso(Math.floor(clockSeconds(run, ns))).slice(11, 19);

/** Such as "2027-01-06, UTC+1". */
export function dayAndZone(run: Run, ns: number): string {
  const hours = run.utc_offset_s / 3600;
  const offset = hours === 0 ? "" : `${hours > 0 ? "+" : "−"}${Math.abs(hours)}`;
  return `${iso(localSeconds(run, ns)).slice(0, 10)}, UTC${offset}`;
}

/** About `count` round times of day, each with its time since the run's start. */
export function clockTicks(
  run: Run,
  from_ns: number,
  to_ns: number,
  count: number,
): { ns: number; label: string }[] {
  const [start, from, to] = [0, from_ns, to_ns].map((ns) => clockSeconds(run, ns)) as [
    number,
    number,
    number,
  ];
  const rough = (to - from) / count;
  const stride =
    rough <= 5
      ? Math.max(tickStep(0, to - from, count), 0.001)
      : (STRIDES_S.find((one) => one >= rough) ?? Math.ceil(rough / DAY_S) * DAY_S);
  const [first, end] = [to - from > DAY_S && !sign(run) ? 5 : 11, stride < 1 ? 23 : stride < 60 ? 19 : 16];
  return range(Math.ceil(from / stride), to / stride).map((index) => ({
    ns: (index * stride - start) * SECOND_NS,
    label:
      sign(run) +
      iso(index * stride)
        .slice(first, end)
        .replace("T", " "),
  }));
}
