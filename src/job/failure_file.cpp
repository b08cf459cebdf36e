#include "job/failure_file.h"

#include <fcntl.h>
#include <sys/mman.h>

#include "os/small_file.h"

namespace lastin {

FailureFile::FailureFile()
    : file_(checked(memfd_create("lastin-failure", MFD_CLOEXEC), "memfd_create")) {
  checked(fcntl(descriptor(), F_SETFL, O_APPEND), "fcntl");
}

void FailureFile::append(int descriptor, NodeId writer, const FailureReason& reason) {
  ByteWriter out;
  out.id(writer);
  reason.encode(out);
  // If this fails, the launcher goes by the exits that it sees.
  [[maybe_unused]] const ssize_t written = write(descriptor, out.view().data(), out.size());
}

bool FailureFile::empty() const { return read_from(descriptor(), 0).empty(); }

void FailureFile::read_into(FailureReason& reason, NodeSet& writers) {
  const std::string bytes = read_from(descriptor(), offset_);
  try {
    for (ByteReader in(bytes); !in.done();) {
      const std::size_t before = in.remaining();
      const NodeId writer = in.node();
      reason.add(FailureReason::decode(in));
      writers.add(writer);
      offset_ += before - in.remaining();
    }
  } catch (const Malformed&) {
    // The last entry is still being written.
  }
}

}  // namespace lastin
