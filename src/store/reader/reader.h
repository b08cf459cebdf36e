// Reads a store. Whatever it returns as saved or dropped is on two collectors' disks, so it is
// final. Any number of threads may call at once, and no lock is held during a callback.
//
// Where too few collectors answer to tell "not there" from "not seen", calls throw Unsure, or say
// so in their result if a partial answer is of use. Show that much, then end with Unsure.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "record/reason.h"
#include "store/log/log.h"
#include "store/reader/listing.h"

namespace lastin {

class Channel;

// No run or barrier has the name. The message lists near matches.
class NotFound : public BadInput {
  using BadInput::BadInput;
};

struct Run {
  RunInfo info;                     // runs() leaves out the hosts; find_run() has them.
  std::optional<std::string> note;  // Left by the launcher: the run is over, and why.
  std::string selector;             // NAME, or NAME@ID if another run has the name too.
};

// How far a barrier's log has got. Generations from log.info.first up to `end` are final.
struct Progress {
  Log log;
  Generation end{};  // Exclusive.
  std::uint64_t saved = 0;
  std::uint64_t dropped = 0;
  std::uint64_t pending = 0;  // From `end` on: on one collector, and no second would take them.
  bool closed = false;        // The writer has said that nothing follows `end`.
  bool over = false;          // Closed, or the launcher has left its note: stop following.
  std::string failure;        // Why the application stopped early, if it did.
  std::string incomplete;     // Otherwise why the log may lack generations that did trigger.
  // Empty if `end` is surely pending. Otherwise the message for Unsure: more may be saved.
  std::string doubt;
  std::uint32_t copies = 0;        // The collectors that were seen to hold the log up to `end`,
  std::uint32_t hosts = 0;         // and how many hosts they are on.
  bool failed_afterwards = false;  // The log was closed in good order, before `failure`.
  // For how long nothing has been heard of a run that has left no word of its end. It may be dead,
  // suspended or cut off.
  std::optional<Nanos> silent_ns;
  // All three have answered, so the doubt is only about entries that one disk alone has.
  bool doubts_only_lone = false;

  // Why a generation from `end` on is pending. Throws Unsure if there is doubt.
  [[nodiscard]] Reason pending_reason() const;
};

class Reader {
 public:
  // Called whenever more calls are under way at once than ever before.
  using Connect = std::function<std::unique_ptr<Channel>()>;
  // Entries in order, without a gap, never a closing one. Throw to stop early.
  using Visit = std::function<void(const Entry&)>;

  // For the many calls that make up one answer. While any lasts, a run that has ended is taken to
  // be as it was seen since the latest began. So no answer is older than its question, but nothing
  // may wait for a change meanwhile.
  class Question {
   public:
    explicit Question(Reader& reader);
    ~Question();
    Question(const Question&) = delete;
    Question& operator=(const Question&) = delete;

   private:
    Reader& reader_;
  };

  explicit Reader(Connect connect);
  ~Reader();
  Reader(const Reader&) = delete;
  Reader& operator=(const Reader&) = delete;

  // Oldest first.
  StoreListing<Run> runs();
  // Takes NAME@ID, NAME for the newest of that name, or nothing for the newest of all. Throws
  // NotFound or Unsure. For NAME@ID the store is listed only if this reader has not seen that run,
  // so the result's selector is as of the latest listing.
  Run find_run(std::string_view selector);

  // For a run that has ended and closed all its logs, a number that changes with what they hold.
  std::optional<std::uint64_t> final_state(RunId run);

  // By name.
  StoreListing<Progress> barriers(RunId run) { return logs(run, &Log::is_barrier); }
  // The logs of its totals, for read().
  StoreListing<Progress> totals(RunId run) { return logs(run, &Log::holds_totals); }
  StoreListing<Progress> facts(RunId run) { return logs(run, &Log::holds_facts); }
  // The logs of its time steps, if lastin 0.2 recorded it: one for each loop, in their order.
  StoreListing<Progress> steps(RunId run) { return logs(run, &Log::holds_steps); }
  // Throws NotFound or Unsure. The result never goes out of date, so it may be kept.
  Log find_barrier(const Run& run, std::string_view name);
  Progress progress(const Log& log);
  // For following: returns once `generation` is final or the run is over, or else at the timeout.
  // A run that this reader has seen stay silent for ten seconds counts as over.
  Progress wait_for(const Log& log, Generation generation, Nanos timeout_ns);

  // The batch or dropped range that holds the generation, or nothing if it is pending; progress()
  // then gives the reason. Throws Unsure, or BadInput if it lies before the barrier's first.
  std::optional<Entry> entry(const Log& log, Generation generation);
  // Streams, in bounded memory, the entries that overlap [from, end). The first and the last may
  // reach outside it. `end` is at most a Progress::end. Throws Unsure if no replica can give one.
  void read(const Log& log, Generation from, Generation end, const Visit& visit);
  // What the collectors have beside a log of totals. Unlike all else it is not final, and it is
  // missing without a doubt if they do not answer.
  std::vector<InterimPiece> interim(const Log& totals);
  // The stored summaries among `count` blocks from `first`, in order. Missing ones are left out.
  // Ask only for blocks that end before a Progress::end, or at it.
  std::vector<StoredSummary> summaries(const Log& log, Block first, std::uint64_t count);

 private:
  Run list_and_choose(std::string_view selector);
  StoreListing<Progress> logs(RunId run, bool (Log::*wanted)() const);

  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace lastin
