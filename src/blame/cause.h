// Picks a generation's cause: the node and op, message or relay with the most excess over what is
// typical, summed over a path.
#pragma once

#include <deque>
#include <map>
#include <span>

#include "blame/cause_sum.h"
#include "record/path_summary.h"
#include "record/record.h"

namespace lastin {

// An op with no typical duration is held against other nodes' runs from this length up.
inline constexpr Nanos kLeastJudgedNs = kMilli;

constexpr bool may_be_a_cause(const Link& link) {
  return link.unusual || (!link.typical_ns && link.duration_ns >= kLeastJudgedNs);
}

// What is known of a chain beyond its links, most of it of the far end.
struct ChainTail {
  // A walked link that may be a cause.
  struct Notable {
    std::size_t link = 0;
    KindId kind{};
    bool occasional = false;  // These two as in WalkedLink.
    std::uint64_t number = 0;
  };

  OpId before{};                 // The op before the last walked link.
  std::vector<Outlier> folded;   // One for each link after that. It can stand for several runs.
  Nanos lost_ns = 0;             // The fold may hide an outlier of up to this excess.
  std::vector<Notable> notable;  // In order.
};

// The record's chains must be whole, that of `ready_last` first, and `tails` has one for each.
// `waited_chain` indexes the chain of `waited_on`, and `way_up` holds what that arrival met in the
// tree. Sets the causes, if there are any, and moves their chain to the front. False if the true
// cause may be one that a fold has lost.
[[nodiscard]] bool choose_cause(Record& record, std::span<const ChainTail> tails,
                                std::size_t waited_chain, const Stalls& way_up);

// Leaves the record with these of its causes. With none, the chain of `ready_last` comes first
// again.
void replace_causes(Record& record, std::span<const CauseSum> kept);

// One run of a cause. It lay somewhere between two times on the root's clock.
struct TimedDelay {
  NodeId node{};
  Nanos from_ns = 0;
  Nanos to_ns = 0;
  Nanos excess_ns = 0;
  bool hog = false;    // It is what an op cost another, by keeping a worker.
  bool alike = false;  // The other nodes had it too.
  Label op;
  std::uint32_t link = 0;  // Of an op's run.
};

// By the link on a record's first chain, for runs whose op has a cause of each scope on their node.
using CommonExcess = std::map<std::uint32_t, Nanos>;

// Without `common`, each of two such causes has all the runs of both, in full.
std::vector<TimedDelay> delays_of(const Cause& cause, const Record& record,
                                  const CommonExcess& common = {});

// A pause holds up every branch on its node, and the paths of two generations can lead to it by
// different ones. This takes it out of the causes of the later record: a node is not charged twice
// with the same time. Nor is an op that kept a worker, when a later generation waits for its end,
// nor one that several nodes were slow in at once, when a later generation's path passes another of
// them. Nor is a link that was cut while several generations were open.
class RepeatedPauses {
 public:
  // For each saved record in turn.
  void remove_from(Record& record, const CommonExcess& common = {});

 private:
  // How much of each earlier run on another node has been taken out of one record.
  using TakenOut = std::map<const TimedDelay*, Nanos>;

  // How much of an op's run the earlier records have charged as a hog. With `on_others`, also
  // on other nodes, as far as that is not yet taken out, and for a hog as a whole run.
  [[nodiscard]] Nanos charged_to_op_ns(const TimedDelay& delay, TakenOut* on_others) const;
  // For a wait that no node is charged with. False if nothing of it is new.
  bool leave_new_part(Cause& wait, const Record& record, std::vector<TimedDelay>& fresh) const;

  // The latest. An op can keep its worker for many generations.
  std::vector<TimedDelay> charged_;
  std::vector<TimedDelay> waits_;  // Those that no node is charged with.
  std::deque<TimedDelay> ops_;     // Of all ops, by their ends.
};

}  // namespace lastin
