// Keeps the names that programs give their communicators distinct. The parts of a split often get
// the same one, and know nothing of each other, so their roots ask world rank 0.
//
// It hears claims for a moment before it answers, so that the outcome does not turn on which came
// first: a name that several claim goes to none of them, and each gets "NAME.rankN" instead.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "mpi/communicators.h"
#include "mpi/lead.h"

namespace lastin::mpi {

class Registry {
 public:
  explicit Registry(Post& post) : post_(post) {}

  // A Note::grant will come, with the communicator's id, the name claimed and the name granted.
  void claim(const Communicator& communicator);

  // On world rank 0.
  void on_claim(ByteReader& in);
  void on_timer(LocalTime now);
  [[nodiscard]] bool idle() const { return hearings_.empty(); }

 private:
  struct Claim {
    NodeId root{};
    std::string made_name;
  };
  struct Hearing {
    LocalTime ends;
    std::vector<Claim> claims;
  };
  bool take(const std::string& name);

  Post& post_;
  std::map<std::string, Hearing> hearings_;
  std::set<std::string> taken_;
};

}  // namespace lastin::mpi
