// Sums a barrier's critical path into windows. Most generations are not walked in full, so those
// that are stand in for the others that end at the same place in the program.
#pragma once

#include <map>
#include <span>

#include "agent/walk/seldom_work.h"
#include "record/columns.h"
#include "record/path_shares.h"

namespace lastin::agent {

class PathAccount {
 public:
  struct Walked {
    PathShares shares;
    bool whole = false;  // Every stretch was followed.
    bool unusual = false;
    bool dropped = false;
    std::shared_ptr<SeldomWork::Inquiry> inquiry;
    [[nodiscard]] bool is_sample() const { return whole && !unusual && !dropped; }
  };

  PathAccount(std::uint64_t members, SeldomWork seldom)
      : window_(Generation{}, members), seldom_(seldom) {}

  // A row's op, as it is stored. Rows stand for most of a path, and a rank that is 1% slow must
  // show in their sum. But a solver has too many for that many bits.
  static Nanos stored_op_ns(const Place& place, Nanos op_ns) {
    return is_brief(place) ? round_to_5_bits(op_ns) : (op_ns + 64) / 128 * 128;
  }

  // Before any batch, in an agent whose predecessor had the earlier generations.
  void resume(Generation first) { window_.skip_to(first); }
  // Batches come in order, first to inquire() and then to add(). `ops` has one for each place, and
  // `walked` for each walked record.
  void inquire(const RecordColumns& columns, std::span<const OpKind* const> ops,
               std::span<Walked> walked);
  [[nodiscard]] bool awaits_answers(std::span<const Walked> walked) const;
  // Adds the causes that only a whole path shows (seldom_work.h), and returns the windows that are
  // complete.
  std::vector<TotalsWindow> add(RecordColumns& columns, std::span<const OpKind* const> ops,
                                std::span<Walked> walked, std::string_view barrier);
  std::optional<TotalsWindow> finish(std::string_view barrier);
  // The program marked a step before it entered that generation.
  void on_mark(Generation generation) { marks_.add(generation); }

 private:
  // The long generations of a place that follow one call. If they are the first iterations of a
  // solver, what they hold is the rest of the step, and no seldom work.
  struct LeadIn {
    std::uint64_t calls_before = 0;  // How often that call had been made before the first.
    std::uint64_t turns_before = 0;  // And the place's own call.
    Generation first{};
    std::uint64_t count = 0;
    std::uint64_t uneven = 0;  // Those that came after another number of generations than the last.
    std::uint64_t interval = 0;
    Generation latest{};
    UsualPath usual;
  };
  struct Marks {
    std::uint64_t count = 0;
    Generation first{};
    Generation latest{};

    void add(Generation generation) {
      if (count > 0 && generation <= latest) return;
      if (count++ == 0) first = generation;
      latest = generation;
    }
    // Zero unless steps are marked.
    [[nodiscard]] std::uint64_t generations_in_a_step() const {
      return count > 1 ? (latest - first) / (count - 1) : 0;
    }
  };
  // Some generations that end at one place.
  struct Alike {
    PathShares sample;  // Without the op that arrived, which every row has.
    // Generations from before the place had a usual length, with their own. Any may be unusual.
    std::vector<std::pair<Nanos, PathShares>> unjudged;
    bool stale = false;  // The sample is of an earlier window.
    // In this window: the rest of plain rows, and the parts of chains that were skimmed.
    double unwalked_ns = 0;
    double skimmed_ns = 0;
  };
  struct PlaceAccount {
    Nanos first_ns = 0;  // About when this agent first saw it.
    // By the place of the generation before. A solver's first iteration begins with another op than
    // the rest, and is the one most often sampled, since it follows a long time without a sample.
    std::vector<std::pair<const PlaceAccount*, Alike>> by_start;
    Alike& after(const PlaceAccount* before);
    std::optional<Nanos> usual_ns;
    UsualPath usual;
    std::map<std::uint64_t, LeadIn> lead_ins;  // By the hash of the call before.
    const UsualPath* steps_work = nullptr;     // Of the latest of those that was a solver's.
  };

  static bool is_brief(const Place& place) { return place.op_typical_ns < 100 * kMicro; }
  static bool has_steps_work(const Record& record, const Walked& walked, const PlaceAccount& place);
  bool may_be_new_solver(const Record& record, const PlaceAccount& place);
  const UsualPath* learn_lead_in(const Record& record, const Walked& walked, PlaceAccount& place,
                                 std::uint64_t call_before);
  void add_walked(const Record& record, const Walked& walked, Alike& alike, bool judged);
  void stand_in();

  PathWindow window_;
  SeldomWork seldom_;
  std::map<std::uint64_t, PlaceAccount> places_;  // By the op's key.
  std::map<std::uint64_t, std::uint64_t> calls_;  // How often each was made, by its hash.
  std::uint64_t last_call_ = 0;
  const PlaceAccount* last_place_ = nullptr;
  Marks marks_;
};

}  // namespace lastin::agent
