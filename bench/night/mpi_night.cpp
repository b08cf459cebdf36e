#include "mpi_night.h"

#include <algorithm>
#include <utility>

namespace lastin::bench {

MpiNight::MpiNight(RecordSink& sink, RunInfo run, std::uint32_t ops)
    : run_(std::move(run)),
      op_count_(ops),
      facts_([&sink]() -> RecordSink& { return sink; }),
      path_({}, run_.nodes) {
  facts_.open(id_, {std::string(world_.name()), NodeSet::of_range({}, NodeId{run_.nodes - 1})});
}

void MpiNight::append(Record record) {
  record.call = call_;
  record.waited_on.reset();
  for (Chain& chain : record.chains) {
    for (Link& link : chain.links) {
      if (link.crossed) link.crossed->barrier = world_;
      if (std::ranges::count(ops_, link.op) == 0) ops_.push_back(link.op);
    }
  }
  now_ns_ = record.triggered_ns;
  ++untotalled_;
  path_.shares().add_chain(record, [](const Label& /*op*/) { return PathKind::op; });
  path_.count(record.generation, now_ns_, record.duration_ns);
  facts_.append(id_, std::move(record));
  save_facts(false);
  if (path_.full()) facts_.add_totals(path_.take(world_.name()));
  if (now_ns_ >= totals_window_end_ns(totalled_ns_, std::uint64_t{run_.nodes} * op_count_))
    save_rank_totals();
}

// A rank works for nine tenths of the time.
void MpiNight::save_rank_totals() {
  while (ops_.size() < op_count_) ops_.emplace_back("physics:" + std::to_string(ops_.size()));
  const Nanos from_ns = std::exchange(totalled_ns_, now_ns_);
  const std::uint64_t runs = std::exchange(untotalled_, 0);
  const Nanos each_ns = (now_ns_ - from_ns) / std::ssize(ops_);
  for (const HostInfo& host : run_.hosts) {
    TotalsWindow window{from_ns, now_ns_, ops_};
    if (from_ns == 0) window.programs = {{"/opt/ocean/bin/model", host.nodes}};
    for (const NodeId rank : host.nodes.nodes()) {
      for (std::uint32_t op = 0; op < ops_.size(); ++op) {
        const Nanos work_ns = each_ns * static_cast<Nanos>(9'000 + random_() % 100) / 10'000;
        window.rows.push_back({rank, op, runs, work_ns, work_ns / 100, each_ns - work_ns});
      }
    }
    facts_.add_totals(window);
  }
}

void MpiNight::save_facts(bool at_once) {
  if (const std::optional<Facts> news = facts_.take(now_ns_, at_once))
    facts_.add_facts(std::string(kFactsLog), encode_facts(*news));
}

void MpiNight::close() {
  save_facts(true);
  if (path_.worth_storing()) facts_.add_totals(path_.take(world_.name()));
  if (untotalled_ > 0) save_rank_totals();
  facts_.close(id_, "");
}

}  // namespace lastin::bench
