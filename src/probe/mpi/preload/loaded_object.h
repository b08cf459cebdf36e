// The dynamic symbols and bindings of an ELF object that the loader has mapped and relocated.
//
// Nothing here calls dlsym, nor allocates unless it says so, so it works before any constructor has
// run, sees objects that were opened privately, and leaves dlerror() as the program had it.
#pragma once

#include <elf.h>
#include <link.h>

#include <cstdint>
#include <optional>
#include <span>

namespace lastin::mpi {

// Valid while the object stays loaded.
class LoadedObject {
 public:
  explicit LoadedObject(const dl_phdr_info& info);

  // The first in the order of loading for which `test` holds.
  template <class Test>
  static std::optional<LoadedObject> find(Test test);
  // These two do not take the loader's lock, and may allocate. The program may hold that while it
  // waits for the caller. The second is as dl_iterate_phdr, but may leave out all other objects.
  static std::optional<LoadedObject> holding(std::uintptr_t address);
  using Visit = int(dl_phdr_info* object, std::size_t size, void* state);
  static int visit_holder(std::uintptr_t address, Visit* visit, void* state);

  [[nodiscard]] const char* path() const { return path_; }
  [[nodiscard]] bool is_executable() const { return *path_ == '\0'; }
  [[nodiscard]] bool holds(std::uintptr_t address) const {
    return segment_holding(address) != nullptr;
  }
  // The address of its own definition, or 0.
  [[nodiscard]] std::uintptr_t address_of(const char* name) const;
  [[nodiscard]] bool defines(const char* name) const { return definition(name) != nullptr; }

  // These two write to the process's private copy of the object, and return false if the system
  // forbids that. The first makes every later lookup that ends at this object yield `address`.
  [[nodiscard]] bool redefine(const char* name, std::uintptr_t address) const;
  // Sets each of its references to a symbol to `choose(name, what it holds now)`.
  using Choose = std::uintptr_t(const char* name, std::uintptr_t bound);
  [[nodiscard]] bool rebind(Choose* choose) const;

 private:
  // A name has one for each of its versions.
  [[nodiscard]] const Elf64_Sym* definition(const char* name,
                                            const Elf64_Sym* after = nullptr) const;
  [[nodiscard]] const Elf64_Phdr* segment_holding(std::uintptr_t address) const;
  [[nodiscard]] int protection_at(std::uintptr_t page, const Elf64_Phdr& segment) const;
  [[nodiscard]] bool overwrite(const std::uintptr_t& word, std::uintptr_t value) const;

  const char* path_;
  std::uintptr_t base_;
  std::span<const Elf64_Phdr> headers_;
  const Elf64_Sym* symbols_ = nullptr;
  const char* names_ = nullptr;
  const std::uint32_t* gnu_hash_ = nullptr;
  const std::uint32_t* sysv_hash_ = nullptr;
  std::span<const Elf64_Rela> data_relocations_;
  std::span<const Elf64_Rela> call_relocations_;
};

template <class Test>
std::optional<LoadedObject> LoadedObject::find(Test test) {
  struct Search {
    Test& test;
    std::optional<LoadedObject> found;
  } search{test};
  dl_iterate_phdr(
      [](dl_phdr_info* info, std::size_t, void* state) {
        auto& [holds, found] = *static_cast<Search*>(state);
        if (const LoadedObject object(*info); holds(object)) found = object;
        return found ? 1 : 0;
      },
      &search);
  return search.found;
}

}  // namespace lastin::mpi
