// The critical path by routine, as an icicle chart: each routine lies under the one that called it.
import { max, sum } from "d3-array";
import { useContext, useMemo, useState } from "react";
import { RoutineTime } from "../api";
import { count, duration, percent, signed, visible } from "../format";
import { Name, StepWord } from "../parts";
import { rangeOf, viewLink, ViewProps } from "../place";
import { IS_REPORT } from "../report";
import { changed } from "../route";
import { Box, boxesOf, outermostWith, Routine, routinesOf } from "./tree";

const LEVEL_PX = 24;
const MOST_FOUND = 8;
// A routine is coloured if it took so much of the whole time beyond its usual.
const NOTABLE = 0.02;

const isCode = ({ kind }: RoutineTime): boolean => kind === "routine" || kind === "region";
const beyond = ({ path_ns, usual_ns }: RoutineTime): number => path_ns - (usual_ns ?? path_ns);

function facts(row: RoutineTime): string {
  const about = row.estimated_ns > row.path_ns / 10 ? "about " : "";
  return [
    `${about}${duration(row.path_ns)} (${percent(row.share)})`,
    typeof row.usual_ns === "number" && `usually ${duration(row.usual_ns)}`,
    isCode(row) && `its own ${duration(row.own_ns)}`,
    isCode(row) && row.paused_ns > 0 && `paused or held up for ${duration(row.paused_ns)}`,
  ]
    .filter(Boolean)
    .join(", ");
}

function RoutineBox(props: { box: Box; href: string; found: boolean | undefined }): JSX.Element {
  const { routine, level, left, width } = props.box;
  const { row } = routine;
  const grew = beyond(row) > NOTABLE * row.elapsed_ns;
  const classes = [
    isCode(row) ? row.kind : "rest",
    grew && "grew",
    props.found !== undefined && (props.found ? "found" : "passed"),
  ];
  return (
    <a
      className={classes.filter(Boolean).join(" ")}
      style={{ top: level * LEVEL_PX, left: `${100 * left}%`, width: `${100 * width}%` }}
      href={props.href}
      title={`${visible(row.routine)}\n${facts(row)}`}
    >
      <bdi>{visible(width < 0.5 ? row.routine.replace(/^.+::(?=.)/, "") : row.routine)}</bdi>{" "}
      <span>{grew ? signed(beyond(row)) : duration(row.path_ns)}</span>
    </a>
  );
}

function Found(props: { found: Routine[]; linkTo: (one: Routine) => string }): JSX.Element {
  const { found, linkTo } = props;
  if (found.length === 0) return <p className="soft small found">No routine has that in its name.</p>;
  const longest = [...found].sort((a, b) => b.row.path_ns - a.row.path_ns).slice(0, MOST_FOUND);
  return (
    <div className="small found">
      <b>
        {duration(sum(found, ({ row }) => row.path_ns))} (
        {percent(sum(found, ({ row }) => row.share))}) in {count(found.length, "place")}
      </b>
      {longest.map((one, index) => (
        <div key={index}>
          <a href={linkTo(one)}>
            <Name text={one.row.routine} />
          </a>{" "}
          <span className="soft">
            {one.caller && (
              <>
                in <Name text={one.caller.row.routine} />,{" "}
              </>
            )}
            {facts(one.row)}
          </span>
        </div>
      ))}
    </div>
  );
}

export function RoutineChart(props: ViewProps & { rows: readonly RoutineTime[] }): JSX.Element {
  const { place, route, rows, run } = props;
  const word = useContext(StepWord);
  const [wanted, setWanted] = useState("");
  const all = useMemo(() => routinesOf(rows), [rows]);
  const zoomed = all.find(({ path, row }) => path === route.fields.get("zoom") && row.path_ns > 0);
  const boxes = boxesOf(all, zoomed);
  const found = outermostWith(all, wanted.trim());
  const foundSet = new Set(found);
  const isFound = (one?: Routine): boolean => !!one && (foundSet.has(one) || isFound(one.caller));
  const linkTo = (one?: Routine): string => changed(route, { zoom: one?.path });
  if (rows.length === 0) return <p className="soft">Not known: nothing of it is saved.</p>;
  return (
    <>
      <div className="row small">
        <input
          type="search"
          aria-label="Find a routine"
          placeholder="Find a routine"
          value={wanted}
          onChange={(event) => setWanted(event.target.value)}
        />
        {zoomed ? (
          <span className="zoomed">
            <b>
              <Name text={zoomed.row.routine} />
            </b>
            : {facts(zoomed.row)} · <a href={linkTo()}>show all</a>
            {!IS_REPORT && isCode(zoomed.row) && (
              <>
                {" · "}
                <a href={viewLink("steps", place, { routine: zoomed.row.routine, ...rangeOf(route) })}>
                  {word}s that it delayed
                </a>
              </>
            )}
          </span>
        ) : (
          <span className="soft">
            Each lies under its caller, and is as wide as its time. Click one to zoom in.
            {typeof rows[0]?.usual_ns === "number" && ` Red ones took longer than in a usual ${word}.`}
          </span>
        )}
      </div>
      <div className="icicle" style={{ height: LEVEL_PX * (1 + (max(boxes, (box) => box.level) ?? 0)) }}>
        {boxes.map((box, index) => (
          <RoutineBox
            key={index}
            box={box}
            href={linkTo(box.routine === zoomed ? zoomed.caller : box.routine)}
            found={wanted.trim() === "" ? undefined : isFound(box.routine)}
          />
        ))}
      </div>
      {wanted.trim() !== "" && <Found found={found} linkTo={linkTo} />}
      {run?.mpi && !rows[0]?.knows_callers && (
        <p className="soft small">This run has no record of callers, so each routine stands alone.</p>
      )}
    </>
  );
}
