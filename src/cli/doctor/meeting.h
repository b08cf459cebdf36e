// The ranks of one `lastin doctor` talk through files. That tests whether they share the folder,
// and works where the network does not.
#pragma once

#include <filesystem>
#include <optional>

#include "base/node_set.h"
#include "job/environment.h"
#include "job/rendezvous.h"

namespace lastin::cli {

class FolderMeeting {
 public:
  // Rank 0 removes its files at the end.
  FolderMeeting(const std::filesystem::path& parent, const Rank& rank);
  ~FolderMeeting();
  FolderMeeting(const FolderMeeting&) = delete;
  FolderMeeting& operator=(const FolderMeeting&) = delete;

  // Gives rank 0 the entries of those `ranks` that come in time, and the others nothing. Each call
  // is a new round.
  Entries gather(const std::string& mine, const NodeSet& ranks);
  // The same, but all get them. Throws BadInput on a rank that does not meet rank 0.
  Entries exchange(const std::string& mine, const NodeSet& ranks);

 private:
  [[nodiscard]] std::filesystem::path file_of(std::string_view whom) const;
  void post(const std::string& mine) const;

  std::filesystem::path place_;
  std::uint32_t rank_;
  int round_ = 0;
};

}  // namespace lastin::cli
