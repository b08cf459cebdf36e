// What a store held of an MPI run at one moment: all that steps are worked out from.
// Any number of threads may read it at once.
#pragma once

#include <map>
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
};

// Some rows of a batch.
struct SavedRows {
  const RecordColumns& columns;
  std::size_t begin = 0;
  std::size_t end = 0;

  [[nodiscard]] Generation first() const { return columns.first + begin; }
};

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
  // How far the run is known to have got.
  [[nodiscard]] Nanos latest_ns() const { return facts.empty() ? 0 : facts.back().at_ns; }

  std::map<std::string, SavedBarrier, std::less<>> barriers;
  std::map<std::string, std::uint64_t, std::less<>> pieces;  // How many each log of facts has.
  bool over = false;                                         // Nothing more is expected,
  bool closed = false;  // and the writers have said so themselves.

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
