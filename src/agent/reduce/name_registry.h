// Keeps the names that programs give their communicators distinct. The parts of a split often get
// the same one, and know nothing of each other, so their roots ask the first agent.
//
// It hears claims for a moment before it answers, so that the outcome does not turn on which came
// first: a name that several claim goes to none of them, and each gets "NAME.rankN" instead.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "agent/placement.h"
#include "agent/topics.h"
#include "base/redo_log.h"

namespace lastin::agent {

// At most kMaxNameBytes, and as distinct as the two parts together.
std::string joined_name(std::string_view stem, std::string_view suffix);

class NameRegistry {
 public:
  // What was granted in earlier epochs is in `redo`, and stands.
  NameRegistry(Post& post, const Placement& placement, RedoLog& redo);

  // On a root. Claims with one key are one claim.
  void claim(std::uint64_t key, const std::string& name, NodeId lowest_member);
  // Empty until it has been heard. An empty name means that none could be had.
  [[nodiscard]] std::optional<std::string> granted(std::uint64_t key) const;
  void on_grant(ByteReader& in);
  [[nodiscard]] bool idle() const { return unheard_ == 0 && hearings_.empty(); }

  // On the first agent.
  void on_claim(ByteReader& in);
  void on_timer(LocalTime now);

 private:
  struct Claim {
    std::uint64_t key = 0;
    NodeId lowest_member{};
  };
  struct Hearing {
    LocalTime ends;
    std::vector<Claim> claims;
  };
  void grant(const Claim& claim, const std::string& name);
  bool take(const std::string& name);

  Post& post_;
  const Placement& placement_;
  std::map<std::uint64_t, std::optional<std::string>> grants_;
  std::size_t unheard_ = 0;
  std::map<std::string, Hearing> hearings_;
  std::set<std::string> taken_;
  RedoLog& redo_;
  std::map<std::uint64_t, std::string> granted_before_;
};

}  // namespace lastin::agent
