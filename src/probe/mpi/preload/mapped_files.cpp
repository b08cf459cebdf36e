#include "probe/mpi/preload/mapped_files.h"

#include <sys/auxv.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstdio>
#include <cstring>
#include <span>

namespace lastin::mpi {
namespace {

// With no point at which a thread could be cancelled.
constexpr const char* kReading = "rce";

struct MappedObject {
  static constexpr std::size_t kMostHeaders = 64;
  // An object's first bytes have its layout and its build id.
  using Mark = std::array<char, 768>;

  const MappedObject* next;
  std::uintptr_t begin;
  std::uintptr_t end;
  Mark mark;
  std::array<Elf64_Phdr, kMostHeaders> headers;
  dl_phdr_info info;

  // It may have been closed, and another opened in its place.
  [[nodiscard]] bool is_still_there() const {
    Mark now{};
    const iovec to{now.data(), now.size()};
    const iovec from{reinterpret_cast<void*>(begin), now.size()};
    return process_vm_readv(getpid(), &to, 1, &from, 1, 0) > 0 ? now == mark : errno != EFAULT;
  }
};

// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
constinit std::atomic<const MappedObject*> latest_object = nullptr;

// A tool such as patchelf can move them to where they are not mapped.
bool read_headers(const MappedFile& file, const Elf64_Ehdr& elf, std::span<Elf64_Phdr> headers) {
  if (elf.e_phoff == sizeof elf)
    return std::memcpy(headers.data(), &elf + 1, headers.size_bytes()), true;
  std::FILE* const image = std::fopen(file.path(), kReading);
  if (image == nullptr) return false;
  const bool whole = std::fseek(image, static_cast<long>(elf.e_phoff), SEEK_SET) == 0 &&
                     std::fread(headers.data(), headers.size_bytes(), 1, image) == 1;
  std::fclose(image);
  return whole;
}

bool describe(const MappedFile& file, MappedObject& object) {
  if (file.begin() == 0) return false;
  const auto& elf = *reinterpret_cast<const Elf64_Ehdr*>(file.begin());
  if (std::memcmp(&elf, ELFMAG, SELFMAG) != 0 || elf.e_phnum > object.headers.size()) return false;
  const auto headers = std::span(object.headers).first(elf.e_phnum);
  if (!read_headers(file, elf, headers)) return false;
  const auto first = std::ranges::find(headers, Elf64_Word{PT_LOAD}, &Elf64_Phdr::p_type);
  if (first == headers.end()) return false;
  const std::uintptr_t base = file.begin() - (first->p_vaddr - first->p_offset);
  object.begin = file.begin();
  for (const Elf64_Phdr& part : headers) {
    if (part.p_type == PT_LOAD) object.end = base + part.p_vaddr + part.p_memsz;
  }
  std::memcpy(object.mark.data(), &elf, object.mark.size());
  const bool executable = getauxval(AT_ENTRY) - object.begin < object.end - object.begin;
  object.info = {base, executable ? "" : strdup(file.path()), headers.data(), elf.e_phnum};
  return object.info.dlpi_name != nullptr;
}

}  // namespace

MappedFile::MappedFile(std::uintptr_t address) {
  std::FILE* const maps = std::fopen("/proc/self/maps", kReading);
  if (maps == nullptr) return;
  std::uintptr_t first_byte = 0;
  std::uint64_t first_bytes_inode = 0;
  // Each line is "FROM-TO PERMISSIONS OFFSET DEVICE INODE PATH".
  for (std::size_t room = 0; getline(&line_, &room, maps) > 0;) {
    char* rest = nullptr;
    const std::uintptr_t from = std::strtoull(line_, &rest, 16);
    if (from > address) break;
    const std::uintptr_t to = std::strtoull(rest + 1, &rest, 16);
    const bool readable = rest[1] == 'r';
    const std::uint64_t offset = std::strtoull(std::strchr(rest + 1, ' '), &rest, 16);
    const std::uint64_t inode = std::strtoull(std::strchr(rest + 1, ' '), &rest, 10);
    // Several of a small object's segments can lie in its first page.
    if (offset == 0 && readable && inode != 0 && inode != first_bytes_inode)
      first_byte = from, first_bytes_inode = inode;
    if (to <= address) continue;
    rest[std::strcspn(rest, "\n")] = '\0';
    path_ = std::strchr(rest, '/');
    if (path_ != nullptr && inode == first_bytes_inode) begin_ = first_byte;
    break;
  }
  std::fclose(maps);
}

const dl_phdr_info* mapped_object_holding(std::uintptr_t address) {
  for (const MappedObject* known = latest_object; known != nullptr; known = known->next) {
    if (known->begin <= address && address < known->end && known->is_still_there())
      return &known->info;
  }
  auto* const object = static_cast<MappedObject*>(std::calloc(1, sizeof(MappedObject)));
  if (object == nullptr || !describe(MappedFile(address), *object))
    return std::free(object), nullptr;
  object->next = latest_object;
  while (!latest_object.compare_exchange_weak(object->next, object)) continue;
  return &object->info;
}

}  // namespace lastin::mpi
