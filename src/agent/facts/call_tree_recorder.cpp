#include "agent/facts/call_tree_recorder.h"

#include <utility>

namespace lastin::agent {
namespace {

CallTree::Site tree_site(const SiteName* site, CallTreeBuilder& builder) {
  if (site == nullptr) return {};
  CallTree::Site added{.region = site->region.empty() ? 0 : builder.name(site->region)};
  for (const auto* frames : {&site->callers, &site->frames}) {
    for (std::size_t left = frames->size(); left > 0; --left) {
      const SiteName::Frame* const frame = &(*frames)[left - 1];
      const std::string_view name = frame->place.function;
      added.frame = builder.frame({added.frame, builder.name(name.substr(0, kMaxNameBytes)),
                                   frame->offset + static_cast<std::uint32_t>(frame->place.line)});
    }
  }
  return added;
}

struct KindUse {
  const OpKind* kind = nullptr;
  std::uint64_t runs = 0;
  std::uint64_t work_ticks = 0;
};

// By key. The critical path mostly runs through the rank that has most.
std::map<std::uint64_t, KindUse> most_used(Ranks& ranks) {
  std::unordered_map<std::uint64_t, KindUse> uses;
  for (Rank& rank : ranks.all()) {
    for (timeline::OpIndex index = rank.ops(); index > 0; --index) {
      const OpKind* kind = rank.known_kind(index);
      if (kind == nullptr || kind->to == nullptr) continue;
      const timeline::OpTotals& totals = rank.reader().segment().ops[index];
      KindUse& use = uses[kind->key];
      use = {kind, std::max(use.runs, totals.runs.load(std::memory_order_relaxed)),
             std::max(use.work_ticks, totals.work_ticks.load(std::memory_order_relaxed))};
    }
  }
  return {uses.begin(), uses.end()};
}

}  // namespace

std::optional<CallTree> CallTreeRecorder::advance(Ranks& ranks, const OpKinds& kinds,
                                                  const RunClock& clock, bool last) {
  const Nanos now_ns = std::max<Nanos>(clock.horizon().ns, 0);
  const Nanos before_ns = std::exchange(seen_ns_, now_ns);
  std::uint64_t ops = 0;
  for (const Rank& rank : ranks.all()) ops += rank.ops();
  const bool uses_due = last || now_ns >= uses_due_ns_;
  if (std::exchange(ops_seen_, ops) == ops && !uses_due) return std::nullopt;
  if (uses_due) uses_due_ns_ = now_ns + now_ns / 2;

  CallTreeBuilder builder;
  CallTree& tree = builder.tree;
  for (const auto& [kind_key, use] : most_used(ranks)) {
    const OpKind& kind = *use.kind;
    const bool is_new = told_.insert(kind_key).second;
    if (!is_new && !uses_due) continue;
    // Two hosts may have given one op different names.
    const std::uint64_t key = timeline::mixed(kind_key, stored_hash(kind.work));
    tree.uses.push_back(
        {key, use.runs, std::clamp<Nanos>(clock.length_ns(use.work_ticks), 0, now_ns)});
    if (!is_new) continue;
    tree.ops.push_back({key, stored_hash(kind.work), stored_hash(kind.call),
                        tree_site(kinds.site(kind.origin), builder), tree_site(kind.to, builder),
                        tree_site(kinds.site(kind.region), builder)});
  }
  if (tree.uses.empty()) return std::nullopt;
  tree.from_ns = before_ns;
  tree.to_ns = now_ns;
  return std::move(tree);
}

bool CallTreeRecorder::keep_firsts(NodeId agent, CallTree& piece) {
  const auto is_anothers = [&](const auto& one) {
    return tellers_.try_emplace(one.key, agent).first->second != agent;
  };
  std::erase_if(piece.ops, is_anothers);
  std::erase_if(piece.uses, is_anothers);
  return !piece.uses.empty();
}

}  // namespace lastin::agent
