// A roll call through a folder that the ranks share. It makes one file a host, and needs no MPI,
// locks or C++ runtime. The folder is touched only by side processes, so no call here hangs with
// it.
//
// Ranks add their numbers to their host's file, and rank 0 reads those. The verdict is a folder
// that is renamed into place, which succeeds once, on any file system. Any rank may give up by
// doing that first, and all go by what it holds. A rank that has not written its number is never
// counted, so it can leave at once.
#pragma once

#include <array>
#include <climits>
#include <cstdint>

namespace lastin::mpi {

class FolderRollCall {
 public:
  struct Verdict {
    int missing = -1;     // A rank that did not answer, if there is one.
    int error = 0;        // Why this rank could not, as an errno.
    bool to_say = false;  // This rank is the one to tell the user.
    // It may have been counted, and cannot read the verdict. Others may then find nobody missing.
    bool in_doubt = false;
    bool lacks_parent = false;  // This host does not share it.
  };
  struct Place {
    std::array<char, PATH_MAX> parent{};
    std::array<char, PATH_MAX> path{};
    bool made_by_launcher = false;  // The parent, for this user alone.
  };

  // `job` tells it from others under `parent`. A rank is missing if it has not answered after
  // `patience_ms`.
  FolderRollCall(const char* parent, std::uint64_t job, int patience_ms,
                 bool made_by_launcher = false);

  // `host` is the same only for ranks on one kernel, which keeps their appends apart. It takes the
  // patience and a second at most.
  [[nodiscard]] Verdict call(int rank, int size, std::uint64_t host) const;
  // For one rank, once all have their verdict.
  void clear_away() const;

 private:
  Place place_;
  int patience_ms_;
};

}  // namespace lastin::mpi
