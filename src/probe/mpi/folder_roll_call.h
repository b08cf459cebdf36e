// A roll call through a folder that the ranks share, for launchers whose name service is missing or
// too slow. It makes one file a host. It needs no MPI, locks or C++ runtime.
//
// Ranks add their numbers to their host's file, and rank 0 reads those. The verdict is a symbolic
// link, which is made once, whole, even on NFS. Any rank may give up by making it first, and all go
// by what it says. A rank that cannot see the folder is never counted, so it can leave at once.
#pragma once

#include <array>
#include <climits>
#include <cstdint>
#include <optional>

namespace lastin::mpi {

class FolderRollCall {
 public:
  struct Verdict {
    int missing = -1;     // A rank that did not answer, if there is one.
    int error = 0;        // Why this rank could not, as an errno.
    bool to_say = false;  // This rank is the one to tell the user.
  };

  // `job` tells it from others under `parent`. A rank is missing once nobody has answered for
  // `patience_ms`.
  FolderRollCall(const char* parent, std::uint64_t job, int patience_ms);

  // `host` is the same only for ranks on one kernel, which keeps their appends apart.
  [[nodiscard]] Verdict call(int rank, int size, std::uint64_t host) const;
  // For one rank, once all have their verdict.
  void clear_away() const;

 private:
  using Path = std::array<char, PATH_MAX>;

  [[nodiscard]] Path path_of(const char* name) const;
  [[nodiscard]] bool answer(int rank, std::uint64_t host) const;
  [[nodiscard]] int first_missing(int size) const;
  [[nodiscard]] std::optional<int> read_link(const char* name) const;
  bool make_link(const char* name, int value) const;  // NOLINT(modernize-use-nodiscard)

  Path folder_{};
  int patience_ms_;
};

}  // namespace lastin::mpi
