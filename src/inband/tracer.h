// Turns each finished op into a link: what released it, how long it waited and ran, and whether
// any of that was unusual.
#pragma once

#include <array>
#include <optional>
#include <unordered_map>

#include "arrival/relay.h"
#include "blame/typical.h"
#include "inband/long_runs.h"
#include "inband/names.h"
#include "inband/recent_mail.h"
#include "inband/ring.h"
#include "inband/start_table.h"
#include "inband/worker_log.h"
#include "record/parked_outliers.h"
#include "record/totals.h"

namespace lastin {

// The excess on one branch behind an op, from run to run.
class BranchExcess {
 public:
  // How much of `excess_ns` its runs had not seen when the latest generation began.
  Nanos news_ns(Nanos excess_ns, const GenerationStarts& starts);

 private:
  // At the previous run, and at the last run before the latest trigger. The first was found when
  // the latest generation began at `previous_start_ns_`.
  Nanos previous_ns_ = 0;
  Nanos seen_ns_ = 0;
  Nanos previous_start_ns_ = 0;
};

// A named kind of op, as one node knows it.
struct Kind {
  // Kinds of one name are released alike, and share their typical waits.
  Kind(KindId kind, const Label& name, Typicals& typicals, NodeId self)
      : id(kind),
        durations(typicals.series(raw(kind))),
        waits(typicals, hash_name(name.name()), self),
        label(name) {}

  KindId id;
  bool judged = true;  // False for stretches of work that have no typical duration.
  bool has_run = false;
  Gauge durations;
  WaitJudge waits;
  BranchExcess precondition_excess;
  BranchExcess worker_excess;
  std::array<Nanos, 2> queued_ns{};  // Of its latest runs that met no hog.
  OpTotals totals;                   // Since they were last taken.
  std::uint64_t followed_runs = 0;   // Those that ended just as a thread made a call.
  // Most runs need none of the rest.
  Label label;
  // Where on the path its first and latest runs ended that were too short to get a link.
  std::optional<std::pair<Nanos, Nanos>> unlinked_ns;
  std::uint64_t taken_runs = 0;
  // Its latest runs that had no baseline, by their count, which are all that it can be held against
  // if no other node runs it.
  std::array<float, 8> early_ns{};
  std::uint64_t early_runs = 0;
  // These for OwnThread: the latest thread that needed wait() to learn of one of its runs, and the
  // count of runs then and up to which it can be expected to do so again.
  std::uint64_t waiter = 0;
  std::uint64_t waited_run = 0;
  std::uint64_t awaited_until_run = 0;

  [[nodiscard]] std::uint64_t ended_runs() const { return taken_runs + totals.runs; }
};

// What the end of an op touches. It need not be valid any more.
struct OpFootprint {
  const Kind* kind = nullptr;
  const LoggedOp* entry = nullptr;
  const void* tracer = nullptr;
  const void* holder = nullptr;
  std::span<const std::byte> workers;  // Of the worker log.

  // So that the waits for all of it overlap.
  void prefetch_all() const;
};

// Why, and when, something happened on this node. Events pass it on to whatever they release.
struct Origin {
  Release release;
  LocalTime at{std::numeric_limits<Nanos>::min() / 2};
  Nanos elapsed_ns = 0;  // From the end of `release.from` until `at`.
  PathSummary summary;   // Up to the end of `release.from`, with the stalls since.
  // If a message brought it: how that came, apart from the time and the bracket.
  bool far = false;
  Nanos held_up_ns = 0;  // By this node.

  [[nodiscard]] bool ends_op() const {
    return release.by == DelayedBy::event || release.by == DelayedBy::spawn;
  }
  // The same cause takes effect only later.
  void put_off(LocalTime until) {
    elapsed_ns += until - at;
    at = until;
  }
};

// What a message carries of the op that sent it, whose end is `end`.
void encode_sender(const Origin& end, PathSummaryStream& stream, ByteWriter& out);
// The origin of whatever waits for that message.
Origin decode_sender(const Envelope& envelope, PathSummaryStream& stream, ByteReader& in,
                     PathSummary& likely);

class Tracer {
 public:
  Tracer(std::size_t ring_ops, Typicals& typicals, Names& names, const GenerationStarts& starts,
         NodeId self);

  // The reference stays valid. The first source given for a name stands.
  Kind& kind(std::string_view name, std::string_view source = {});
  // For kinds that can share a name and still differ.
  Kind& kind(KindId id, const Label& label);
  // A kind for stretches of work that have no typical duration.
  Kind& unjudged(std::string_view name);

  // That of this node's op whose end it is, if it is one and is still in the ring.
  Kind* kind_ended_by(const Origin& origin);
  // Null if this node has no such kind.
  [[nodiscard]] const Kind* find_kind(KindId id) const;

  // Adds an op that `ready` released to the ring, and returns its end as an origin. It is judged
  // together with the `earlier_ns` of it that came before `began`.
  Origin record(Kind& kind, const Origin& ready, LocalTime began, LocalTime ended,
                Nanos earlier_ns = 0);
  // The same for the part of a run that is over. The run is counted only when it ends.
  Origin record_so_far(Kind& kind, const Origin& ready, LocalTime began, LocalTime now);
  // The same for an op of no length, whose wait is for `judge` to judge.
  Origin record_wait(Kind& kind, WaitJudge& judge, const Origin& ready, LocalTime now);
  // Adds work to the totals that is part of no link.
  void count_work(Kind& kind, LocalTime began, LocalTime ended) {
    count_work(kind, last_end_.value_or(began), began, ended);
  }
  // Optional, and of use only with several workers: tells of an op that may keep one to itself.
  void begin_on(std::size_t worker, Kind& kind, LocalTime now) {
    worker_log_.begin(worker, kind.id, typicals_.baseline(kind.durations), now);
  }
  // In its place, on a node with one worker.
  void begin_alone(const Kind& kind, LocalTime now) { alone_ = {&kind, now}; }
  // The same as record(), for an op that ran on a worker. Its end goes to end_on(), even if this
  // throws.
  void record_on(std::size_t worker, Kind& kind, const Origin& ready, LocalTime began,
                 LocalTime ended);
  [[nodiscard]] OpFootprint footprint_of(std::size_t worker, const Kind& kind) const {
    return {&kind, ring_.next(), this, &holders_[worker], worker_log_.footprint()};
  }
  // The end of the worker's latest op.
  Origin& end_on(std::size_t worker) {
    if (worker >= holders_.size()) holders_.resize(worker + 1);
    return holders_[worker].end;
  }
  // A chain starts at, and a message comes from, an op of this node. So unless `origin` is the end
  // of one, this adds an empty op after it.
  Origin as_op(Origin origin, Post& post);
  // The op is this node's latest arrival at a generation. `instead` was so far, if any was.
  void arrived(OpId op, std::optional<OpId> instead);
  // Adds stalls that end where the summary does, and followed the op `before`.
  void add_outliers(const Stalls& stalls, OpId before, PathSummary& summary);
  // For an origin that has none yet. Its summary has those of the way `up` already.
  void add_stalls(const Stalls& up, const Stalls& down, Origin& origin);
  // The origin of whatever waits for a trigger.
  [[nodiscard]] Origin origin_of(BarrierId barrier, const Trigger& trigger);

  // Gives the window this node's rows, of which there is at least one, and starts them anew. An op
  // counts where it ends, with the time for which its worker was idle before it.
  void take_totals(TotalsWindow& window);
  [[nodiscard]] std::optional<LocalTime> last_end() const { return last_end_; }

  // For each message that comes.
  void note_mail(const Origin& mail) {
    mail_.add(mail.release.from.node, mail.summary.end.at_ns, mail.elapsed_ns - mail.held_up_ns);
  }
  [[nodiscard]] const RecentMail& mail() const { return mail_; }

  // For decoding mail, whose outliers are mostly those of the latest trigger or mail.
  PathSummary& likely_summary() { return likely_summary_; }
  [[nodiscard]] const Names& names() const { return names_; }
  Typicals& typicals() { return typicals_; }
  Ring& ring() { return ring_; }
  // Of a millisecond's excess or more.
  [[nodiscard]] const LongRuns& long_runs() const { return seldom_->long_runs; }
  [[nodiscard]] const Evictions& evictions() const { return seldom_->evictions; }
  // Only node 0 has any.
  ParkedOutliers& parked() { return seldom_->parked; }
  // The kind's oldest run that has yet to end, as if it ended now.
  [[nodiscard]] std::optional<Outlier> unended_run(const Kind& kind, LocalTime now) const;
  // With several workers: the same for every op that has one, with only its kind and times.
  [[nodiscard]] std::vector<RingEntry> unended_runs(LocalTime now) const;
  [[nodiscard]] std::size_t workers() const { return holders_.size(); }

 private:
  friend struct OpFootprint;

  // The op that last had a worker.
  struct Holder {
    LocalTime began;
    Origin end;
    LocalTime busy_since;                  // The worker's queue has not been empty since.
    std::optional<PathSummary> as_holder;  // Of the link of that name in WaitStalls.
  };

  // What most ops do not need.
  struct Seldom {
    Seldom(std::size_t ring_ops, const GenerationStarts& starts, NodeId self)
        : evictions(self), parked(2 * ring_ops, starts, evictions) {}

    Evictions evictions;
    ParkedOutliers parked;
    std::unordered_map<KindId, std::shared_ptr<Kind>> kinds;
    LongRuns long_runs;
  };

  void add_outlier(const Outlier& outlier, PathSummary& summary) {
    summary.add(outlier, starts_, &seldom_->evictions);
  }
  // Nothing until an op has ended on a worker.
  [[nodiscard]] std::optional<Nanos> path_time_ns(LocalTime time) const;
  // Logs the ring's newest op, and returns its summary, which is valid until the ring is next used.
  // `holder` is null if the op needed no worker.
  const PathSummary& add_link(Kind& kind, WaitJudge& waits, const Origin& ready, Holder* holder,
                              std::optional<Hog> hog, LocalTime began, LocalTime ended,
                              Nanos earlier_ns = 0);
  // `stalls` are those of the wait.
  void fill(LoggedOp& entry, Kind& kind, const Origin& origin, const PathSummary& before,
            const Stalls& stalls, const std::optional<Hog>& hog, LocalTime began, LocalTime ended,
            Nanos earlier_ns = 0);
  void count_work(Kind& kind, LocalTime idle_since, LocalTime began, LocalTime ended);
  void add_wait(const Stalls& stalls, const std::optional<Hog>& hog, LoggedOp& entry);

  Typicals& typicals_;
  Names& names_;
  const GenerationStarts& starts_;
  NodeId self_;
  Ring ring_;
  HotVector<Holder> holders_;
  std::optional<LocalTime> last_end_;
  std::pair<const Kind*, LocalTime> alone_;  // The op that has the only worker, if any has.
  PathSummary likely_summary_;
  std::unique_ptr<Seldom> seldom_;
  WorkerLog worker_log_;
  RecentMail mail_;
};

}  // namespace lastin
