// At a barrier's root: starts the walks for each triggered generation, a batch at a time, and hands
// the finished records to the sink in order. While walks are far behind, ordinary generations are
// saved without one.
#pragma once

#include <array>
#include <deque>
#include <memory_resource>
#include <span>
#include <string>

#include "arrival/arrival.h"
#include "arrival/layout.h"
#include "blame/absorbed_delays.h"
#include "inband/assembly.h"
#include "inband/peer_check.h"
#include "inband/sender_check.h"
#include "record/path_shares.h"
#include "record/sink.h"

namespace lastin {

class Recorder {
 public:
  // What a node's recorders have in common, so that a thousand cost little more than one.
  struct Shared {
    Shared(const Layout& hosts, const PauseDetector& own_pauses, Post& by, Names& all_names,
           std::size_t ring_ops)
        : layout(hosts),
          pauses(own_pauses),
          post(by),
          names(all_names),
          most_behind(ring_ops / 2) {}

    const Layout& layout;
    const PauseDetector& pauses;
    Post& post;
    Names& names;
    // A walk that more generations have overtaken may no longer find its ops in the rings.
    std::size_t most_behind;
    std::pmr::unsynchronized_pool_resource pool;
    std::size_t recorders = 0;
    // The next batch of walks.
    std::vector<Recorder*> unwalked;
    std::size_t unwalked_generations = 0;
    LocalTime due = LocalTime::never();
    LocalTime answers_due = LocalTime::never();  // The soonest of any recorder's.
  };

  // Holds at most `capacity` unfinished records, or what expect() adds. Generations past that are
  // dropped.
  Recorder(BarrierId id, const BarrierInfo& info, std::size_t capacity, Shared& shared,
           RecordSink& sink);

  // That many generations are open. They may all trigger before the first walk can be back.
  void expect(std::size_t open) { capacity_ = std::max(capacity_, 2 * open); }
  // For each generation in turn. If any call throws, stop() must follow, and then none throws.
  void add(const Attribution& attribution, Nanos triggered_ns, LocalTime now);
  void add_tie_overflow(Generation generation, const NodeSet& nodes);
  void on_fragment(const Fragment& fragment);
  // Hands over what has become complete, as after a name has come.
  void advance();

  void on_peer_answer(ByteReader& in);
  void on_pause_answer(ByteReader& in);
  void on_arrival_answer(ByteReader& in);
  // Goes on without the peers that are overdue.
  void review_peers(LocalTime now);

  void start_walks();
  [[nodiscard]] bool idle() const { return drafts_.empty(); }
  // Drops what is unfinished, and each later generation.
  void stop(const std::string& reason);
  // From now on it drops an old generation whose walk a later one's has overtaken, so that the
  // later one can ask its peers while they are still there.
  void pass_over_lost_walks(const std::string& failure);
  // Drops what is unfinished, for the reason `failure`, and ends the barrier.
  void close(const std::string& failure);

 private:
  // What a fragment needs comes first, since the draft has left the cache by then.
  struct Draft {
    std::uint8_t chain_count = 0;  // Zero if it is not walked.
    std::uint8_t waited_chain = 0;
    bool awaits_tie_overflow = false;
    bool ended = false;
    bool has_chains = false;
    bool has_causes = false;
    std::array<Assembly, kMaxChains> assemblies;
    std::array<OpRef, kMaxChains> heads;
    Record record;
    Stalls way_up;
    PathPosition since;
    LocalTime triggered;
    Nanos path_end_ns = 0;
    Nanos waited_end_ns = 0;   // The same for the chain of `waited_on`.
    Nanos unexplained_ns = 0;  // These two as in Walk.
    Nanos recent_steps_ns = 0;
    // Without a walk, the ops that these two arrivals came from.
    std::optional<KindId> ready_last_kind;
    std::optional<KindId> waited_on_kind;

    std::span<Assembly> chains() { return {assemblies.data(), chain_count}; }
  };

  Draft* find(Generation generation);
  std::optional<Nanos> usual_ns(Nanos duration_ns);
  bool walks_are_behind();
  bool finish(Draft& draft);
  bool drop_if_overtaken(const Draft& draft);
  bool finish_unwalked(Draft& draft);
  void take_chains(Draft& draft);
  [[nodiscard]] bool crowded() const { return drafts_.size() > capacity_ / 4; }
  bool behind(const Draft& draft);
  bool waits_out_a_stall(LocalTime now);
  void await_peers(const Draft& draft);
  [[nodiscard]] std::vector<Nanos> folded_ages_ns(const Draft& draft) const;
  bool conclude(Draft& draft);
  bool hand_over(Record& record);
  void save(Record& record);
  void drop(const std::string& reason);
  void retire_front();
  void drop_the_rest() noexcept;

  BarrierId id_;
  std::size_t capacity_;
  Shared& shared_;
  RecordSink& sink_;

  Generation next_;  // To trigger,
  Generation owed_;  // and to be handed to the sink.
  std::pmr::deque<Draft> drafts_{&shared_.pool};
  std::size_t unwalked_ = 0;  // The newest drafts,
  std::size_t returned_ = 0;  // and the oldest, as far as their walks are known to be back.
  Nanos previous_ns_ = 0;
  PathPosition previous_end_;
  std::optional<Generation> lost_;
  LocalTime retired_;     // When a draft was last done with, or there was none.
  bool held_up_ = false;  // The backlog began with a draft that took long.
  HeldLinks held_;
  std::string name_;
  PathWindow window_;
  AbsorbedDelays absorbed_delays_;
  RepeatedPauses repeated_pauses_;
  // For the first draft.
  PeerCheck peers_;
  SenderCheck senders_;
  LocalTime answers_due_;
  bool has_waited_again_ = false;
  bool has_stood_still_ = false;  // The barrier, when answers were last due.
  std::optional<LocalTime> asked_;
  // What records have waited for answers while it was crowded, beyond half of their own length.
  Nanos overdrawn_ns_ = 0;
  // How long records have waited for answers since they fell behind. One pause counts for little.
  Nanos asked_behind_ns_ = 0;
  std::array<ChainTail, kMaxChains> tails_;
  std::array<Nanos, 63> durations_ns_{};
  std::uint64_t durations_ = 0;
  std::optional<Nanos> usual_ns_;
  Nanos usual_at_ns_ = 0;
  std::optional<std::string> stopped_;
  std::optional<std::string> failure_;
  bool closed_ = false;
};

}  // namespace lastin
