#include "os/inherited_redo_log.h"

#include <sys/mman.h>

#include <span>

namespace lastin {
namespace {

// `transfer` is pread or pwrite.
void transfer_all(auto transfer, const Fd& file, auto bytes, std::uint64_t offset) {
  while (!bytes.empty()) {
    const ssize_t moved =
        transfer(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset));
    checked(moved - 1, "cannot use a redo log");
    bytes = bytes.subspan(moved);
    offset += moved;
  }
}

}  // namespace

InheritedRedoLog::InheritedRedoLog() : RedoLog(256U << 10) {
  for (Fd& file : files_) {
    file = Fd(checked(memfd_create("lastin-redo", MFD_CLOEXEC), "memfd_create"));
  }
  extend({}, {});
}

InheritedRedoLog::Head InheritedRedoLog::head() const {
  Head head;
  transfer_all(pread, files_[0], std::as_writable_bytes(std::span(&head, 1)), 0);
  return head;
}

std::string InheritedRedoLog::contents() const {
  const auto [file, size] = head();
  std::string bytes(size, '\0');
  transfer_all(pread, files_.at(file), std::span(bytes), sizeof(Head));
  return bytes;
}

void InheritedRedoLog::extend(Head from, std::string_view bytes) {
  transfer_all(pwrite, files_.at(from.file), std::span(bytes), sizeof(Head) + from.bytes);
  from.bytes += bytes.size();
  transfer_all(pwrite, files_[0], std::as_bytes(std::span(&from, 1)), 0);
}

void InheritedRedoLog::replace(std::string_view bytes) {
  const std::uint64_t old = head().file;
  extend({1 - old}, bytes);
  checked(ftruncate(files_.at(old).get(), sizeof(Head)), "ftruncate");
}

}  // namespace lastin
