// What the mean step was made of as the run went on: work, imbalance, messages and noise.
import { max } from "d3-array";
import { useContext } from "react";
import { Column, Run } from "../api";
import { dayAndZone, timeOfDay } from "../clock";
import { capital, duration, percent, steps } from "../format";
import { useWidth } from "../hooks";
import { NodeWord, StepWord } from "../parts";
import { Band, linearAxis, stepAxis } from "../plot/axes";
import { Plot } from "../plot/Plot";
import { Zoom } from "../plot/Zoom";

const PARTS = ["work", "imbalance", "messages", "noise", "other"] as const;
type Part = (typeof PARTS)[number];

const meanings = (node: string): Record<Part, string> => ({
  work: `what the mean ${node} needs`,
  imbalance: `what slower ${node}s need more`,
  messages: "collectives and barriers too",
  noise: "unusual delays, and stalls",
  other: "lastin, gaps, or not known",
});

const timeIn = (column: Column, part: Part): number => column[`${part}_ns`] ?? 0;
const elapsed = (column: Column): number => column.to_ns - column.from_ns;
const stepsIn = (column: Column): number => column.last - column.first + 1;

function Details({ column, run }: { column: Column; run: Run }): JSX.Element {
  return (
    <>
      <b>{capital(steps(useContext(StepWord), column.first, column.last))}</b>
      <div className="soft">
        {timeOfDay(run, column.from_ns)} to {timeOfDay(run, column.to_ns)},{" "}
        {duration(elapsed(column) / stepsIn(column))} each
      </div>
      {PARTS.filter((part) => timeIn(column, part) > 0)
        .reverse()
        .map((part) => (
          <div key={part}>
            <i className={`dot ${part}`} />
            {part}: {duration(timeIn(column, part) / stepsIn(column))} (
            {percent(timeIn(column, part) / elapsed(column))})
          </div>
        ))}
    </>
  );
}

function Totals({ whole }: { whole: Column }): JSX.Element {
  const meaning = meanings(useContext(NodeWord));
  return (
    <div className="figures parts">
      {PARTS.map((part) => (
        <div key={part} data-part={part}>
          <b>
            <i className={`dot ${part}`} />
            {whole[`${part}_ns`] === null
              ? "not known"
              : percent(timeIn(whole, part) / elapsed(whole))}{" "}
            <small>{part}</small>
          </b>
          {meaning[part]}
        </div>
      ))}
    </div>
  );
}

export function Parts(props: {
  whole: Column;
  columns: readonly Column[];
  run: Run;
  byClock: boolean;
  zoom: Zoom;
}): JSX.Element {
  const { whole, columns, run, byClock, zoom } = props;
  const word = useContext(StepWord);
  const [frame, width] = useWidth<HTMLDivElement>();
  const timing = {
    run,
    steps: columns.flatMap((column) => [column.first, column.last + 1]),
    began_ns: columns.flatMap((column) => [column.from_ns, column.to_ns]),
  };
  const across = stepAxis(zoom.shown, width, byClock ? timing : undefined);
  const up = linearAxis(max(columns, (column) => elapsed(column) / stepsIn(column)) ?? 0);
  const { x } = across;
  const stack = (column: Column): JSX.Element[] => {
    const [from, to] = [x(column.first), x(column.last + 1)];
    let top_ns = 0;
    return PARTS.map((part) => {
      const floor = up.y(top_ns);
      top_ns += timeIn(column, part) / stepsIn(column);
      return (
        <rect
          key={part}
          className={part}
          x={from}
          width={Math.max(to - from - 1, 0.5)}
          y={up.y(top_ns)}
          height={floor - up.y(top_ns)}
        />
      );
    });
  };
  return (
    <>
      <Totals whole={whole} />
      <Plot<Column>
        label={`What the mean ${word} was made of`}
        {...{ frame, across, up }}
        select={zoom.select}
        itemAt={(point) =>
          columns.find((column) => x(column.first) <= point.x && point.x <= x(column.last + 1))
        }
        open={(column) => zoom.select?.(column.first, stepsIn(column))}
        tip={(column) => <Details column={column} run={run} />}
        highlight={(column) => (
          <Band className="selection" from={x(column.first)} to={x(column.last + 1) - 1} />
        )}
      >
        {columns.map((column) => (
          <g key={column.first} className="column">
            {stack(column)}
          </g>
        ))}
      </Plot>
      <p className="soft small">
        Each column is the mean {word} of its stretch, along the critical path.
        {zoom.select && " Click one, or drag, to zoom in: the tables follow."}
        {byClock && ` The times begin on ${dayAndZone(run, whole.from_ns)}.`}
      </p>
    </>
  );
}
