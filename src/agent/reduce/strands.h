// Puts the generations of a communicator and of its persistent collectives in one order, on their
// root. Members may start those in different orders, so each is reduced by itself, as a strand.
// The order is the one in which the lowest member entered them.
#pragma once

#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "agent/reduce/rows.h"

namespace lastin::agent {

class Strand {
 public:
  // Its generations before `first` have been passed on already, under their own numbers.
  Strand(std::uint64_t communicator, std::uint64_t first)
      : communicator_(communicator), first_(first), entered_(first), passed_(first) {}

  void add(Rows rows);
  [[nodiscard]] std::uint64_t entered() const { return entered_; }
  // Those before `end` count as entered and passed on, under numbers that are not known.
  void skip_to(std::uint64_t end);
  // That generation's number among those of all strands. Nothing if it is not known any more, or
  // not yet.
  [[nodiscard]] std::optional<std::uint64_t> number_of(std::uint64_t generation) const;

 private:
  friend class Strands;
  // Consecutive generations, whose numbers are greater than their own by `shift`.
  struct Run {
    std::uint64_t first;
    std::uint64_t end;
    std::uint64_t shift;
  };

  // The next ones before `end`, after any that are lost. Nothing if they have not come yet.
  std::optional<Rows> take(std::uint64_t end);

  std::uint64_t communicator_;
  std::uint64_t first_;
  std::uint64_t entered_;
  std::uint64_t passed_;
  std::deque<Run> latest_;
  std::deque<Rows> held_;
  std::size_t ties_passed_ = 0;  // Of the first of those.
};

class Strands {
 public:
  // So many of the communicator's own generations have been passed on.
  explicit Strands(std::uint64_t passed) : entered_(passed) {}

  // The lowest member has entered the strand's generations before `end`.
  void on_entered(const std::shared_ptr<Strand>& strand, std::uint64_t end);
  // Its latest entry, which was into that strand, does not count.
  void take_back(Strand& strand);
  // Gives `take` all rows that are next in order, with their communicator and their shift.
  void pass_on(const std::function<void(const Rows&, std::uint64_t, std::uint64_t)>& take);
  // Waits no longer for any that have been entered.
  void abandon();
  [[nodiscard]] std::uint64_t entered() const { return entered_; }
  [[nodiscard]] bool idle() const { return order_.empty(); }

 private:
  std::deque<std::pair<std::shared_ptr<Strand>, Strand::Run>> order_;
  std::uint64_t entered_;
};

}  // namespace lastin::agent
