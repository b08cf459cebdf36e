// The time lost to the worst nodes as the run went on. A cell leads to its steps.
import { least, ticks } from "d3-array";
import { KeyboardEvent, useContext, useState } from "react";
import { Heatmap } from "../api";
import { count, duration, steps } from "../format";
import { useWidth } from "../hooks";
import { NodeWord, StepWord } from "../parts";
import { Place, viewLink } from "../place";
import { IS_REPORT } from "../report";

const ROW_PX = 17;
const LEFT_PX = 130;

const MOVES = new Map([
  ["ArrowLeft", [0, -1]],
  ["ArrowRight", [0, 1]],
  ["ArrowUp", [-1, 0]],
  ["ArrowDown", [1, 0]],
]);

/** Arrow keys take the focus to the nearest cell that way, in the nearest row that has one. */
function moveFocus(event: KeyboardEvent<SVGSVGElement>): void {
  const [down = 0, right = 0] = MOVES.get(event.key) ?? [];
  if ((down === 0 && right === 0) || event.altKey) return;
  event.preventDefault();
  const away = (cell: SVGElement, axis: string): number =>
    Number(cell.dataset[axis]) - Number((event.target as SVGElement).dataset[axis]);
  const thatWay = [...event.currentTarget.querySelectorAll<SVGElement>("a")].filter((cell) =>
    down ? away(cell, "row") * down > 0 : !away(cell, "row") && away(cell, "column") * right > 0,
  );
  least(
    thatWay,
    (cell) => 1000 * Math.abs(away(cell, "row")) + Math.abs(away(cell, "column")),
  )?.focus();
}

export function HeatMap({ heatmap, place }: { heatmap: Heatmap; place: Place }): JSX.Element {
  const [picture, width] = useWidth<SVGSVGElement>();
  const { columns, others } = heatmap;
  const [word, stepWord] = [useContext(NodeWord), useContext(StepWord)];
  const rows: { name: string; node?: number; cells: number[] }[] = [
    ...heatmap.rows.map((row) => ({ ...row, name: `${word} ${row.node}` })),
    ...(others.nodes > 0
      ? [{ name: count(others.nodes, `other ${word}`), cells: others.cells }]
      : []),
  ];
  const most = Math.max(1, ...rows.flatMap((row) => row.cells));
  const [from, to] = [columns[0]?.first ?? 0, columns[columns.length - 1]?.last ?? 0];
  const x = (generation: number): number =>
    LEFT_PX + ((generation - from) / (to + 1 - from)) * Math.max(width - LEFT_PX - 12, 0);
  const except = heatmap.rows.map((row) => row.node).join();
  const [focused, setFocused] = useState<string>();
  const firstCell = rows[0]?.cells.findIndex((lost) => lost > 0);
  const bottom = rows.length * ROW_PX;
  return (
    <>
      <svg className="heat" ref={picture} width="100%" height={bottom + 20} onKeyDown={moveFocus}>
        {rows.map(({ name, node, cells }, row) => (
          <g key={name} transform={`translate(0 ${row * ROW_PX})`}>
            <text x={LEFT_PX - 8} y={12} textAnchor="end">
              {name}
            </text>
            <rect className="track" x={LEFT_PX} width={x(to + 1) - LEFT_PX} height={ROW_PX - 2} />
            {columns.map(({ first, last }, column) => {
              const lost = cells[column] ?? 0;
              const words = `${name}, ${steps(stepWord, first, last)}: up to ${duration(lost)} lost`;
              const who = node === undefined ? { except } : { node };
              return (
                lost > 0 && (
                  <a
                    key={first}
                    href={viewLink(
                      "steps",
                      place,
                      IS_REPORT ? who : { ...who, from: first, to: last },
                    )}
                    tabIndex={row === 0 && column === firstCell && !focused ? 0 : -1}
                    aria-label={words}
                    data-row={row}
                    data-column={column}
                    onFocus={() => setFocused(words)}
                    onBlur={() => setFocused(undefined)}
                  >
                    {/* The root keeps small losses visible beside a large one. */}
                    <rect
                      x={x(first)}
                      width={x(last + 1) - x(first)}
                      height={ROW_PX - 2}
                      opacity={0.08 + 0.92 * Math.sqrt(lost / most)}
                    >
                      <title>{words}</title>
                    </rect>
                  </a>
                )
              );
            })}
          </g>
        ))}
        <g className="tick">
          <text x={LEFT_PX - 24} y={bottom + 15} textAnchor="end">
            {stepWord}
          </text>
          {ticks(from, to, width / 140)
            .filter(Number.isInteger)
            .map((generation) => (
              <text key={generation} x={x(generation + 0.5)} y={bottom + 15} textAnchor="middle">
                {count(generation)}
              </text>
            ))}
        </g>
      </svg>
      <div className="row key small soft">
        {focused ??
          `A strong, even stripe is a ${word} that is always slow; a lone mark is a one-off. ` +
            `Click a cell for its ${stepWord}s, or use Tab, the arrow keys and Enter.`}
        <span className="push">
          time lost in a cell: 0 <i className="ramp" />
          {duration(most)}
        </span>
      </div>
    </>
  );
}
