// Nodes by their work, or by how often they were last, grouped by host.
import { group, max, mean, sum } from "d3-array";
import { useContext } from "react";
import { NodeTime } from "../api";
import { capital, count, duration, percent } from "../format";
import { Name, NodeWord, ShareBar, StepWord } from "../parts";
import { rangeOf, viewLink, ViewProps } from "../place";
import { changed, numberField } from "../route";

const HOSTS_AT_ONCE = 8;
// Rows for all the hosts together, of which each has at least a few.
const NODE_ROWS = 32;

interface Scale {
  readonly mean_work_ns: number;
  readonly most_work_ns: number;
  readonly most_last: number;
  readonly all_last: number;
}

/** For one node, or for the mean of a host's. */
function Cells({ nodes, scale }: { nodes: readonly NodeTime[]; scale: Scale }): JSX.Element {
  const mpi = useContext(NodeWord) === "rank";
  const work_ns = mean(nodes, (node) => node.work_ns ?? undefined);
  const time = (field: "wait_ns" | "off_cpu_ns"): string => {
    const ns = mean(nodes, (node) => node[field] ?? undefined);
    return ns === undefined ? "not known" : duration(ns);
  };
  const beyond = work_ns && work_ns / scale.mean_work_ns - 1;
  const last = sum(nodes, (node) => node.last);
  return (
    <>
      <td className="figure">{work_ns === undefined ? "not known" : duration(work_ns)}</td>
      <td className="figure soft">
        {beyond !== undefined &&
          Math.abs(beyond) >= 0.001 &&
          `${beyond > 0 ? "+" : "−"}${percent(Math.abs(beyond))}`}
      </td>
      <td className="bar">
        {work_ns !== undefined && (
          <ShareBar share={work_ns / scale.most_work_ns} className="work" />
        )}
      </td>
      {mpi && <td className="figure">{time("off_cpu_ns")}</td>}
      <td className="figure">{time("wait_ns")}</td>
      <td className="figure">{count(last)}</td>
      <td className="figure soft">{last > 0 && percent(last / scale.all_last)}</td>
      <td className="bar">
        {last > 0 && <ShareBar share={last / nodes.length / scale.most_last} />}
      </td>
    </>
  );
}

export function NodeTable(props: ViewProps & { rows: readonly NodeTime[] }): JSX.Element {
  const { place, route, rows } = props;
  const [word, stepWord] = [useContext(NodeWord), useContext(StepWord)];
  const key = (node: NodeTime): number =>
    route.fields.get("order") === "last" ? node.last : (node.work_ns ?? node.path_ns);
  const hosts = [
    ...group(
      [...rows].sort((a, b) => key(b) - key(a)),
      (node) => node.host ?? "",
    ),
  ]
    .map(([host, nodes]) => ({ host, nodes, score: mean(nodes, key) ?? 0 }))
    .sort((a, b) => b.score - a.score);
  const scale = {
    mean_work_ns: mean(rows, (node) => node.work_ns ?? undefined) ?? 1,
    most_work_ns: max(rows, (node) => node.work_ns ?? 0) || 1,
    most_last: max(rows, (node) => node.last) || 1,
    all_last: sum(rows, (node) => node.last),
  };
  const limit = numberField(route, "hosts") || HOSTS_AT_ONCE;
  // The host of the worst node is shown even if its other nodes bring its mean down.
  const worst = max(rows, key);
  const worstHost = hosts.find(({ nodes }) => nodes[0] && key(nodes[0]) === worst);
  const shown = hosts.filter((one, index) => index < limit || one === worstHost);
  const each = Math.max(Math.floor(NODE_ROWS / shown.length), 3);
  const stepsOf = (who: { node: number } | { host: string }): string =>
    viewLink("steps", place, { ...who, ...rangeOf(route) });
  return (
    <>
      <table className="nodes">
        <thead>
          <tr>
            <th>Host and {word}</th>
            <th className="figure">Work</th>
            <th className="figure">Beside the mean</th>
            <th className="bar" />
            {props.run?.mpi && <th className="figure">Of it, off the CPU</th>}
            <th className="figure">Waiting</th>
            <th className="figure" title="Generations in which it was ready last">
              Times last
            </th>
            <th />
            <th className="bar" />
          </tr>
        </thead>
        {shown.map(({ host, nodes }) => {
          const rowsShown = route.fields.get("host") === host ? nodes.length : each;
          return (
            <tbody key={host}>
              <tr className="host">
                <td className="words">
                  {host ? (
                    <a href={stepsOf({ host })} title={`The ${stepWord}s that it delayed`}>
                      <Name text={host} />
                    </a>
                  ) : (
                    "unknown host"
                  )}{" "}
                  <span className="soft small whole">
                    {count(nodes.length, word)}
                    {nodes.length > rowsShown && (
                      <>
                        , <a href={changed(route, { host })}>show all</a>
                      </>
                    )}
                  </span>
                </td>
                <Cells nodes={nodes} scale={scale} />
              </tr>
              {nodes.slice(0, rowsShown).map((one) => (
                <tr key={one.node}>
                  <td className="inner whole">
                    <a
                      href={stepsOf({ node: one.node })}
                      title={`The ${stepWord}s that it delayed`}
                    >
                      {word} {one.node}
                    </a>
                  </td>
                  <Cells nodes={[one]} scale={scale} />
                </tr>
              ))}
            </tbody>
          );
        })}
      </table>
      <p className="more soft small">
        A host's times are those of its mean {word}. {capital(word)}s that are often last need not
        be at fault: see <a href={viewLink("culprits", place, rangeOf(route))}>who cost the most</a>
        .{" "}
        {hosts.length > shown.length && (
          <>
            These are {count(shown.length)} of {count(hosts.length, "host")}.{" "}
            <a href={changed(route, { hosts: limit * 5 })}>Show more</a>
          </>
        )}
      </p>
    </>
  );
}
