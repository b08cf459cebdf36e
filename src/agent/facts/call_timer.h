// Notes when one rank returned from its calls that are no generation, so that a reader can begin
// steps at any of them. It also counts the rank's messages with other parts of the world.
//
// A model may make a million a second, so reading and saving each have a budget. When that for
// saving runs out, the most frequent calls are given up. When that for reading does, all are.
#pragma once

#include <unordered_map>
#include <utility>

#include "agent/facts/fact_recorder.h"
#include "agent/sent_log.h"
#include "agent/timelines/ranks.h"

namespace lastin::agent {

class CallTimer {
 public:
  // The rank stands for that share of the job, and has as much of the budget for saving.
  CallTimer(Rank& rank, const RunClock& clock, double share);

  // Call it in each turn, after the ranks' refresh. What is new, if that is due. The rank's `part`
  // may be null.
  std::optional<TimedCalls> advance(const Group* part, bool ended);
  std::vector<Exchange> take_exchanges() { return std::exchange(exchanged_, {}); }

  // Whether a successor might no longer find the entries that follow the last save().
  [[nodiscard]] bool must_be_saved() const;
  void save(ByteWriter& out);
  void restore(ByteReader& in);

 private:
  struct TimedOp {
    bool given_up = false;
    std::uint64_t told = 0;  // Runs.
    Nanos work_ns = 0;
    Nanos began_ns = 0;
    std::vector<Nanos> left_ns;
  };

  void read(const Group* part);
  void count_exchange(const timeline::Post& post, const Group& part);
  void leave();
  void keep_within_budget();

  Rank& rank_;
  const RunClock& clock_;
  double share_;
  bool stopped_ = false;
  std::uint64_t position_ = 0;
  std::uint64_t last_ticks_ = 0;  // Of the entry before that.
  std::uint64_t saved_position_ = 0;
  timeline::OpIndex inside_ = 0;  // The op whose call has not been seen to return.
  std::vector<TimedOp> ops_;      // By index.
  std::uint64_t told_ = 0;
  RunTime due_;
  std::unordered_map<std::uint32_t, std::uint64_t> posts_;  // By peer, and then by group.
  std::size_t exchanges_ = 0;  // That it has told of since its last piece.
  std::vector<Exchange> exchanged_;
};

// For rank 0, and the lowest rank of each part of a split world, if they are on this host.
class CallTimers {
 public:
  // Gives null for a rank that is in no part.
  using PartOf = std::function<const Group*(NodeId rank)>;

  CallTimers(Ranks& ranks, const RunClock& clock, const Placement& placement, FactRecorder& facts,
             RedoLog& redo)
      : ranks_(ranks), clock_(clock), placement_(placement), facts_(facts), sent_(redo) {}

  // These two give pieces, for the first agent's sink.
  // Goes on where a predecessor left off, if there was one.
  std::vector<TimedCalls> restore();
  // What this agent had sent by `sealed_ns` is safe.
  std::vector<TimedCalls> advance(const PartOf& part_of, Nanos sealed_ns, bool ended);

 private:
  enum class Sent : std::uint8_t { calls, exchanges };

  static std::string tagged(Sent kind, std::string_view bytes);

  Ranks& ranks_;
  const RunClock& clock_;
  const Placement& placement_;
  FactRecorder& facts_;
  SentLog sent_;
  std::map<NodeId, CallTimer> timers_;
};

}  // namespace lastin::agent
