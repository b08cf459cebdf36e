// Which ranks ended first is stored when the logs are closed. A batch system may kill the agents
// before that, so until then rank 0's agent keeps it in a file, for the launcher's note.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "record/record.h"

namespace lastin::agent {

class FirstEndsFile {
 public:
  explicit FirstEndsFile(RunId run) : run_(run) {}

  // It does not wait for the file system, and does nothing while that is busy. So call it again.
  void keep(const std::string& sentence);
  // Once the closed logs are saved, or left for `lastin recover`.
  void withdraw();

 private:
  RunId run_;
  std::string kept_;
  std::shared_ptr<std::atomic<bool>> writing_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace lastin::agent
