// Names a node, a host or an op, and picks out the steps that it delayed.
import { useContext } from "react";
import { Blamed, OpTime } from "../api";
import { Name, NodeWord, opName, Source } from "../parts";
import { Fields } from "../route";

export type Subject = Pick<Blamed, "node" | "host" | "hosts" | "nodes" | "kind" | "op" | "source">;

export function filterOf({ node, host, hosts, kind, op }: Subject): Fields {
  if (hosts) return { kind: "message" };
  if (node !== undefined) return { node };
  return kind ? { kind, op: kind === "op" ? op : null } : { host: host ?? "" };
}

export function Who({
  who,
  href,
  brief,
}: {
  who: Subject;
  href?: string;
  brief?: boolean;
}): JSX.Element {
  const { node, nodes, kind, op, source } = who;
  const host = who.hosts?.join(" or ") ?? who.host;
  const word = useContext(NodeWord);
  const name =
    node !== undefined ? `${word} ${node}` : kind ? opName(kind, op, word) : host || "unknown host";
  const aside = node !== undefined ? host : nodes && `${word}s ${nodes}`;
  return (
    <>
      {href === undefined ? (
        <Name text={name} />
      ) : (
        <a href={href}>
          <Name text={name} />
        </a>
      )}{" "}
      {!brief && source && <Source text={source} />}
      {!brief && aside && (
        <span className="soft small">
          <Name text={aside} />
        </span>
      )}
    </>
  );
}

/** A row of the critical path, which need not be anything that can be a cause. */
export function PathPart({
  row,
  href,
}: {
  row: Pick<OpTime, "kind" | "op" | "source">;
  href?: string;
}): JSX.Element {
  const { kind } = row;
  const others = {
    message: "messages",
    barrier: useContext(NodeWord) === "rank" ? "collectives" : "barriers",
    scheduling: "between ops",
    folded: "not followed",
  };
  if (kind === "message" || kind === "barrier" || kind === "scheduling" || kind === "folded")
    return <>{others[kind]}</>;
  return <Who who={{ ...row, kind }} href={href} />;
}
