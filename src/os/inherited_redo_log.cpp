#include "os/inherited_redo_log.h"

#include <fcntl.h>
#include <sys/mman.h>

#include <bit>
#include <span>

namespace lastin {
namespace {

// The heads come first, in one page.
constexpr off_t kHeadsBytes = 4096;
constexpr std::size_t kSlackBytes = 256U << 10;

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

// The file's position, which all who have it share, is the end of its regions.
std::uint64_t allocate(const Fd& file, std::uint64_t bytes) {
  return checked(lseek(file.get(), static_cast<off_t>(bytes), SEEK_CUR), "lseek") - bytes;
}

}  // namespace

RedoFile::RedoFile() : file_(checked(memfd_create("lastin-redo", MFD_CLOEXEC), "memfd_create")) {
  checked(ftruncate(file_.get(), kHeadsBytes), "ftruncate");
  allocate(file_, kHeadsBytes);
}

InheritedRedoLog::InheritedRedoLog(RedoFile& file)
    : RedoLog(kSlackBytes), file_(file.file_), head_at_(file.logs_++ * sizeof(Head)) {
  if (head_at_ + sizeof(Head) > kHeadsBytes) throw std::length_error("too many redo logs");
}

InheritedRedoLog::Head InheritedRedoLog::head() const {
  Head head;
  transfer_all(pread, file_, std::as_writable_bytes(std::span(&head, 1)), head_at_);
  return head;
}

std::string InheritedRedoLog::contents() const {
  const Head now = head();
  std::string bytes(now.bytes, '\0');
  transfer_all(pread, file_, std::span(bytes), now.used.at);
  return bytes;
}

void InheritedRedoLog::extend(Head from, std::string_view bytes) {
  transfer_all(pwrite, file_, std::span(bytes), from.used.at + from.bytes);
  from.bytes += bytes.size();
  transfer_all(pwrite, file_, std::as_bytes(std::span(&from, 1)), head_at_);
}

void InheritedRedoLog::append(std::string_view bytes) {
  const Head now = head();
  if (now.bytes + bytes.size() > now.used.room) return replace(contents().append(bytes));
  extend(now, bytes);
}

void InheritedRedoLog::replace(std::string_view bytes) {
  auto [old, next, old_bytes] = head();
  if (next.room < bytes.size()) {
    next.room = std::bit_ceil(bytes.size() + kSlackBytes);
    next.at = allocate(file_, next.room);
  }
  extend({next, old}, bytes);
  // If that fails, the memory is only given back later.
  fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(old.at),
            static_cast<off_t>(old.room));
}

}  // namespace lastin
