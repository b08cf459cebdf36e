// Joins the parties of a run, launchers or nodes, in a tree of secure streams. Each needs to find
// only its parent, and none talks to more than nine others.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/stream.h"

namespace lastin {

// What each of some parties says, by its index.
using Entries = std::map<std::uint32_t, std::string>;
std::string encode_entries(const Entries& entries);
// Throws Malformed.
Entries decode_entries(std::string_view bytes);

// Some way for the parties of a run to talk before it begins.
class Parties {
 public:
  static constexpr std::uint32_t kFanOut = 8;

  struct Party {
    const char* noun;  // For messages: "host" or "rank".
    std::uint32_t index = 0;
    std::uint32_t count = 1;
    [[nodiscard]] bool has_children() const { return index * kFanOut + 1 < count; }
    [[nodiscard]] std::uint32_t parent() const { return (index - 1) / kFanOut; }
  };

  virtual ~Parties() = default;
  [[nodiscard]] virtual const Party& self() const = 0;
  // Passes `mine` and the subtree's entries towards party 0, and returns them by party. Those
  // that do not come in time are left out.
  virtual std::map<std::uint32_t, std::string> gather(std::string mine, Deadline deadline) = 0;
  // Returns party 0's `message` on every party, or throws.
  virtual std::string broadcast(std::string message, Deadline deadline) = 0;
};

class Rendezvous final : public Parties {
 public:
  // Where the parent listens, if that is known yet.
  using FindParent = std::function<std::optional<sockaddr_in>()>;

  // Returns once linked to its children and parent, or throws. Only a party with children needs
  // a `listener`.
  Rendezvous(Party self, std::string_view key, Fd listener, const FindParent& find_parent,
             Deadline deadline);

  [[nodiscard]] const Party& self() const override { return self_; }
  std::map<std::uint32_t, std::string> gather(std::string mine, Deadline deadline) override;
  std::string broadcast(std::string message, Deadline deadline) override;

  // After the last gather(): party 0's `message`, or "" if it does not come in time.
  std::string pass_down(std::string message, Deadline deadline);

  // For the time after the meeting. None waits for a neighbour.
  void tell_neighbours(const std::string& news);
  // With the neighbour that told each.
  std::vector<std::pair<std::uint32_t, std::string>> take_news();
  // Whether gather() would not wait, as far as take_news() has seen.
  [[nodiscard]] bool can_gather() const;
  // The neighbours whose links take_news() has found closed or broken.
  [[nodiscard]] const std::set<std::uint32_t>& unlinked() const { return unlinked_; }

 private:
  void accept_children(std::string_view key, const Fd& listener, const FindParent& find_parent,
                       Deadline deadline);
  bool tell_parent_of(std::uint32_t missing, std::string_view key,
                      const FindParent& find_parent) const;
  void call_parent(std::string_view key, const FindParent& find_parent, Deadline deadline);

  Party self_;
  std::map<std::uint32_t, Stream> children_;
  std::optional<Stream> parent_;
  std::set<std::uint32_t> unlinked_;
  Entries early_;  // For gather(), found among the news.
};

}  // namespace lastin
