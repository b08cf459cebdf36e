// What a store held of an MPI run at one moment: all that steps are worked out from.
// Any number of threads may read it at once.
#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <unordered_map>

#include "record/facts.h"
#include "record/sink.h"

namespace lastin {

struct SavedBarrier {
  NodeSet members;
  Generation end{};  // Those before it are saved or dropped.
  // These come from the facts. The counts ascend, and may leave gaps or reach past `end`.
  std::vector<const CallCounts*> counts;
  const CommunicatorMade* made = nullptr;

  // The first of those counts that reaches past `end`.
  [[nodiscard]] auto first_unsaved() const {
    return std::ranges::upper_bound(counts, end, {}, &CallCounts::end);
  }
  [[nodiscard]] bool lacks_counted() const { return first_unsaved() != counts.end(); }
  // Until when its generations are both counted and saved.
  [[nodiscard]] Nanos counted_until_ns() const {
    return first_unsaved() == counts.begin() ? 0 : first_unsaved()[-1]->to_ns;
  }
};

// Some rows of a batch.
struct SavedRows {
  const RecordColumns& columns;
  std::size_t begin = 0;
  std::size_t end = 0;

  [[nodiscard]] Generation first() const { return columns.first + begin; }
};

// What is taken to follow the records that are saved.
enum class Rest : std::uint8_t { unknown, nothing };

// Bytes that spare a later reader of the same steps some reading. They may be lost at any time.
struct Memo {
  std::function<std::string()> get = [] { return std::string(); };
  std::function<void(std::string_view)> put = [](std::string_view /*bytes*/) {};
};

class SavedRun {
 public:
  // Each returns whether to go on. Without `dropped`, such generations are passed over.
  struct Visitor {
    std::function<bool(const SavedRows&)> saved;
    std::function<bool(Generation first, Generation end, const std::string& reason)> dropped{};
  };
  using TakePiece = std::function<void(std::string_view)>;

  SavedRun() = default;
  SavedRun(const SavedRun&) = delete;
  SavedRun& operator=(const SavedRun&) = delete;
  virtual ~SavedRun() = default;

  // Just the generations from `from` up to `end`, which is at most the barrier's.
  virtual void read(const std::string& barrier, Generation from, Generation end, Detail detail,
                    const Visitor& visit) const = 0;
  virtual void read_pieces(const std::string& log, std::uint64_t from, std::uint64_t end,
                           const TakePiece& take) const = 0;

  // The barrier's first saved generation that ended after that time, or else its end.
  [[nodiscard]] Generation generation_after(const std::string& barrier, Nanos time_ns) const;
  // The one before that, so that any which were dropped after that time are not passed over.
  [[nodiscard]] Generation generation_before(const std::string& barrier, Nanos time_ns) const {
    return Generation{std::max<std::uint64_t>(raw(generation_after(barrier, time_ns)), 1) - 1};
  }
  // The first from `from` up to `end` that is dropped, or else `end`.
  [[nodiscard]] Generation first_dropped(const std::string& barrier, Generation from,
                                         Generation end) const;
  // Only then is a barrier or a log of facts final: until then `lastin recover` may bring more.
  [[nodiscard]] bool has_closed(std::string_view log) const {
    return closed || closed_logs.contains(log);
  }
  // Until when all generations are saved that the facts tell of, of one barrier or of all.
  [[nodiscard]] Nanos saved_until_ns(const std::string& barrier) const;
  [[nodiscard]] Nanos saved_until_ns() const;
  // How far the run is known to have got.
  [[nodiscard]] Nanos latest_ns() const { return facts.empty() ? 0 : facts.back().at_ns; }

  std::map<std::string, SavedBarrier, std::less<>> barriers;
  std::map<std::string, std::uint64_t, std::less<>> pieces;  // How many each log of facts has.
  // Those that the facts have counted, and of which nothing is seen in the store.
  std::map<std::string, SavedBarrier, std::less<>> unlisted;
  std::set<std::string, std::less<>> closed_logs;
  bool closed = false;     // All are.
  bool cut_short = false;  // They were closed before the program had reached its end.
  bool lacks_end = false;  // And the program went on, unrecorded.
  // They are not closed, and their writers are gone. They may never be, or else they
  bool broke_off = false;
  bool awaits_recover = false;  // are likely in a file, since the job ended in good order.

  std::vector<Facts> facts;  // In their log's order, which is the same for every reader.
  struct Call {
    std::string_view path;
    std::size_t piece = 0;  // Of `facts`, in which it was first counted.
  };
  std::unordered_map<std::uint64_t, Call> calls;  // By hash_name().

 protected:
  // Call it last in a constructor.
  void read_facts();
};

// Calls take(call, end_ns, generation, walked) for each row. `walked` may be null.
void each_call(const SavedRows& rows, auto take) {
  const RecordColumns& columns = rows.columns;
  columns.visit(
      rows.begin, rows.end,
      [&](std::size_t row, std::size_t end) {
        for (; row < end; ++row) {
          take(columns.places[columns.place[row]].call, columns.triggered_ns[row],
               columns.first + row, static_cast<const Record*>(nullptr));
        }
      },
      [&](const Record& record) {
        take(record.call, record.triggered_ns, record.generation, &record);
      });
}

// How many of the rows ended no later than that.
std::size_t rows_until(const SavedRows& rows, Nanos time_ns);

inline bool share_ranks(const NodeSet& one, const NodeSet& other) {
  return one.without(other) != one;
}

}  // namespace lastin
