// Keeps the names that programs give their communicators distinct. The parts of a split often get
// the same one, and know nothing of each other, so their roots ask the first agent.
//
// A name that several were given at about one time goes to none of them, and each gets "NAME.rankN"
// instead. That goes by when the ranks set it, so the first agent waits until it has heard from
// all.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "agent/roll_call.h"
#include "base/redo_log.h"

namespace lastin::agent {

// At most kMaxNameBytes, and as distinct as the two parts together.
std::string joined_name(std::string_view stem, std::string_view suffix);

class NameRegistry {
 public:
  // What was granted in earlier epochs is in `redo`, and stands.
  NameRegistry(Post& post, Placement& placement, const RunClock& clock, RedoLog& redo);

  [[nodiscard]] bool is_claimed(std::uint64_t key) const { return grants_.contains(key); }
  // On a root. Claims with one key are one claim.
  void claim(std::uint64_t key, const std::string& name, std::uint64_t named_ticks,
             NodeId lowest_member);
  // Call it in each turn, once the timelines have been read. The job may have `ended`.
  void advance(bool ended);
  RollCall& roll_call() { return roll_call_; }
  // Empty until it has been heard. An empty name means that none could be had.
  [[nodiscard]] std::optional<std::string> granted(std::uint64_t key) const;
  void on_grant(ByteReader& in);
  [[nodiscard]] bool idle() const { return unheard_ == 0 && hearings_.empty(); }

  // On the first agent.
  void on_claim(ByteReader& in);

 private:
  struct Claim {
    std::uint64_t key = 0;
    NodeId lowest_member{};
    RunTime named;
  };
  struct UnsentClaim {
    std::string name;
    std::uint64_t key = 0;
    std::uint64_t named_ticks = 0;
    NodeId lowest_member{};
  };
  struct Hearing {
    LocalTime began;
    RunTime until;  // Names that were set by then are rivals.
    std::vector<Claim> claims;
  };
  void send_claims();
  void end_hearings(Nanos patience_ns);
  void decide(const std::string& wanted, const Hearing& hearing);
  void grant(const Claim& claim, const std::string& name);
  bool take(const std::string& name);

  Post& post_;
  Placement& placement_;
  const RunClock& clock_;
  RollCall roll_call_;
  std::vector<UnsentClaim> unsent_;  // They may be read before there is a clock.
  std::map<std::uint64_t, std::optional<std::string>> grants_;
  std::size_t unheard_ = 0;
  std::map<std::string, Hearing> hearings_;
  std::set<std::string> taken_;
  RedoLog& redo_;
  std::map<std::uint64_t, std::string> granted_before_;
};

}  // namespace lastin::agent
