#include "agent/facts/mark_report.h"

#include <utility>

namespace lastin::agent {

void MarkReport::merge(MarkReport other) {
  // A rank that marks only every so many steps does not say where one ends.
  if (std::pair(next, other.step.end_ns) > std::pair(other.next, step.end_ns))
    std::swap(*this, other);
  ranks.add(other.ranks);
  meets_others = meets_others || other.meets_others;
  after_gap = after_gap || other.after_gap;
  if (other.step.end == MarkedStep::End::lost) step.end = other.step.end;
  next_unentered = next_unentered || other.next_unentered;
  if (other.death && (!death || other.death->last_call_ns < death->last_call_ns))
    death = other.death;
  halos.insert(halos.end(), other.halos.begin(), other.halos.end());
  if (other.next != next) return;
  step.ranks = std::min(step.ranks + other.step.ranks, kMaxNodes);
  step.start_ns = std::max(step.start_ns, other.step.start_ns);
  step.loop_end_ns = std::max(step.loop_end_ns, other.step.loop_end_ns);
  row.runner_up = std::max(row.runner_up, other.row.last.time);
  if (step.barrier.name().empty() && communicator == other.communicator) {
    std::tie(step.barrier, step.first, step.last) =
        std::tie(other.step.barrier, other.step.first, other.step.last);
  }
}

void add_report(std::map<Generation, MarkReport>& reports, MarkReport report) {
  if (const auto known = reports.find(report.step.number); known != reports.end())
    return known->second.merge(std::move(report));
  const Generation number = report.step.number;
  reports.emplace(number, std::move(report));
}

void encode_reports(const MarkReports& reports, ByteWriter& out) {
  const OpKind* op = nullptr;
  for (const auto& [key, steps] : reports) {
    out.fixed(key.build);
    key.among.encode(out);
    out.fixed(key.numbering);
    out.varint(steps.size());
    for (const auto& [number, report] : steps) {
      out.text(encode_marked_steps({&report.step, 1}));
      out.fixed(report.communicator);
      out.id(report.next);
      report.ranks.encode(out);
      out.id(report.row.last.rank);
      out.varint(report.row.last.error_ns);
      encode(report.row.runner_up, out);
      out.varint(report.row.op_ns);
      out.u8(report.row.op != op ? 1 : 0);
      if (report.row.op != op) OpKinds::encode(*(op = report.row.op), out);
      out.varint(report.halos.size());
      for (const std::uint64_t halo : report.halos) out.fixed(halo);
      out.u8(report.meets_others ? 1 : 0);
      out.u8(report.after_gap ? 1 : 0);
      out.u8(report.next_unentered ? 1 : 0);
      out.u8(report.death ? 1 : 0);
      if (!report.death) continue;
      out.id(report.death->unreached);
      out.varint(report.death->last_call_ns);
    }
  }
}

MarkReports decode_reports(ByteReader& in, const Placement& placement, OpKinds& kinds) {
  const auto ranks = [&] {
    NodeSet read = NodeSet::decode(in);
    if (read.empty() || read.ranges().back().last >= placement.ranks())
      throw Malformed("steps are marked by no rank");
    return read;
  };
  const auto length = [&] { return static_cast<Nanos>(in.at_most(-kNobody.ns)); };
  MarkReports reports;
  const OpKind* op = &kinds.kind(nullptr, nullptr, nullptr);
  while (!in.done()) {
    auto& steps = reports[{in.fixed<std::uint64_t>(), ranks(), in.fixed<std::uint64_t>()}];
    for (std::size_t left = in.count(); left > 0; --left) {
      MarkReport report{decode_marked_steps(in.text()).front(), in.fixed<std::uint64_t>(),
                        in.id(MarkReport::kNoNext), ranks()};
      if (report.step.end_ns > -kNobody.ns) throw Malformed("a time is out of range");
      report.row.last = {.time = {report.step.end_ns}, .rank = placement.read_rank(in)};
      report.row.last.error_ns = length();
      report.row.runner_up = decode_run_time(in);
      report.row.op_ns = length();
      if (in.u8() != 0) op = &kinds.decode(in);
      report.row.op = op;
      report.halos.resize(in.count());
      for (std::uint64_t& halo : report.halos) halo = in.fixed<std::uint64_t>();
      report.meets_others = in.u8() != 0;
      report.after_gap = in.u8() != 0;
      report.next_unentered = in.u8() != 0;
      if (in.u8() != 0) report.death = {in.id(MarkReport::kNoNext), length()};
      add_report(steps, std::move(report));
    }
  }
  return reports;
}

}  // namespace lastin::agent
