// The time lost to the worst nodes as the run went on. A cell leads to its steps.
import { ticks } from "d3-array";
import { Heatmap } from "../api";
import { count, duration, steps } from "../format";
import { useWidth } from "../hooks";
import { Place, viewLink } from "../place";

const ROW_PX = 17;
const LEFT_PX = 130;

export function HeatMap({ heatmap, place }: { heatmap: Heatmap; place: Place }): JSX.Element {
  const [picture, width] = useWidth<SVGSVGElement>();
  const { columns, others } = heatmap;
  const rows: { name: string; node?: number; cells: number[] }[] = [
    ...heatmap.rows.map((row) => ({ ...row, name: `node ${row.node}` })),
    ...(others.nodes > 0 ? [{ name: count(others.nodes, "other node"), cells: others.cells }] : []),
  ];
  const most = Math.max(1, ...rows.flatMap((row) => row.cells));
  const [from, to] = [columns[0]?.first ?? 0, columns[columns.length - 1]?.last ?? 0];
  const x = (generation: number): number =>
    LEFT_PX + ((generation - from) / (to + 1 - from)) * Math.max(width - LEFT_PX - 12, 0);
  const bottom = rows.length * ROW_PX;
  return (
    <>
      <svg className="heat" ref={picture} width="100%" height={bottom + 20}>
        {rows.map(({ name, node, cells }, row) => (
          <g key={name} transform={`translate(0 ${row * ROW_PX})`}>
            <text x={LEFT_PX - 8} y={12} textAnchor="end">
              {name}
            </text>
            <rect className="track" x={LEFT_PX} width={x(to + 1) - LEFT_PX} height={ROW_PX - 2} />
            {columns.map(({ first, last }, column) => {
              const lost = cells[column] ?? 0;
              return (
                lost > 0 && (
                  <a
                    key={first}
                    href={viewLink("steps", place, { node, from: first, to: last })}
                    tabIndex={-1}
                  >
                    {/* The root keeps small losses visible beside a large one. */}
                    <rect
                      x={x(first)}
                      width={x(last + 1) - x(first)}
                      height={ROW_PX - 2}
                      opacity={0.08 + 0.92 * Math.sqrt(lost / most)}
                    >
                      <title>{`${name}, ${steps(first, last)}: up to ${duration(lost)} lost`}</title>
                    </rect>
                  </a>
                )
              );
            })}
          </g>
        ))}
        <g className="tick">
          <text x={LEFT_PX - 24} y={bottom + 15} textAnchor="end">
            step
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
        A strong, even stripe is a node that is always slow; a lone mark is a one-off. Click a cell
        for its steps.
        <span className="push">
          time lost in a cell: 0 <i className="ramp" />
          {duration(most)}
        </span>
      </div>
    </>
  );
}
