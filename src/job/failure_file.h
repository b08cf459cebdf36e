// How nodes tell their launcher why the run failed. A node that exits may be an innocent survivor
// of a death elsewhere, so an exit alone names nobody.
#pragma once

#include "net/failure_reason.h"
#include "os/fd.h"

namespace lastin {

class FailureFile {
 public:
  // The launcher makes it, and its nodes inherit the descriptor.
  FailureFile();
  [[nodiscard]] int descriptor() const { return file_.get(); }

  static void append(int descriptor, NodeId writer, const FailureReason& reason);
  [[nodiscard]] bool empty() const;
  // Adds what was appended since the last call to `reason`, and who did so to `writers`.
  void read_into(FailureReason& reason, NodeSet& writers);

 private:
  Fd file_;
  std::size_t offset_ = 0;
};

}  // namespace lastin
