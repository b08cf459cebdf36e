#include "probe/mpi/preload/loaded_object.h"

#include <sys/auxv.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cstring>

#include "probe/mpi/preload/mapped_files.h"

namespace lastin::mpi {

// As glibc 2.35 declares them. With an older one the function is null.
struct FoundObject {
  std::uint64_t flags;
  const Elf64_Ehdr* begin;
  const void* end;
  const link_map* map;
  std::array<std::uint64_t, 12> rest;
};
[[gnu::weak, gnu::visibility("default")]] int find_object(
    std::uintptr_t address, FoundObject* found) asm("_dl_find_object");

namespace {

std::uintptr_t page_of(std::uintptr_t address) { return address & -getauxval(AT_PAGESZ); }

// The relocations that leave a symbol's address in a word: a call's, a use's, and an initialiser's.
#if defined(__x86_64__)
constexpr std::array kAddressRelocations{R_X86_64_JUMP_SLOT, R_X86_64_GLOB_DAT, R_X86_64_64};
#elif defined(__aarch64__)
constexpr std::array kAddressRelocations{R_AARCH64_JUMP_SLOT, R_AARCH64_GLOB_DAT, R_AARCH64_ABS64};
#endif

}  // namespace

LoadedObject::LoadedObject(const dl_phdr_info& info)
    : path_(info.dlpi_name), base_(info.dlpi_addr), headers_(info.dlpi_phdr, info.dlpi_phnum) {
  const auto dynamic = std::ranges::find(headers_, Elf64_Word{PT_DYNAMIC}, &Elf64_Phdr::p_type);
  if (dynamic == headers_.end()) return;
  const auto value = [&](Elf64_Sxword tag) {
    const auto* entry = reinterpret_cast<const Elf64_Dyn*>(base_ + dynamic->p_vaddr);
    while (entry->d_tag != tag && entry->d_tag != DT_NULL) ++entry;
    return entry->d_tag == tag ? entry->d_un.d_val : 0;
  };
  // The loader has added the base already, unless it could not write there, as in the vDSO.
  const auto table = [&](Elf64_Sxword tag) {
    const std::uintptr_t at = value(tag);
    return reinterpret_cast<const void*>(at == 0 || segment_holding(at) ? at : base_ + at);
  };
  const auto relocations = [&](Elf64_Sxword tag, Elf64_Sxword bytes) {
    return std::span(static_cast<const Elf64_Rela*>(table(tag)), value(bytes) / sizeof(Elf64_Rela));
  };
  symbols_ = static_cast<const Elf64_Sym*>(table(DT_SYMTAB));
  names_ = static_cast<const char*>(table(DT_STRTAB));
  gnu_hash_ = static_cast<const std::uint32_t*>(table(DT_GNU_HASH));
  sysv_hash_ = static_cast<const std::uint32_t*>(table(DT_HASH));
  data_relocations_ = relocations(DT_RELA, DT_RELASZ).subspan(value(DT_RELACOUNT));
  call_relocations_ = relocations(DT_JMPREL, DT_PLTRELSZ);
}

std::optional<LoadedObject> LoadedObject::holding(std::uintptr_t address) {
  struct Search {
    std::uintptr_t address;
    std::optional<LoadedObject> found;
  } search{address};
  const auto visit = [](dl_phdr_info* info, std::size_t, void* state) {
    auto& [sought, found] = *static_cast<Search*>(state);
    const auto holds = [offset = sought - info->dlpi_addr](const Elf64_Phdr& header) {
      return header.p_type == PT_LOAD && offset - header.p_vaddr < header.p_memsz;
    };
    if (std::any_of(info->dlpi_phdr, info->dlpi_phdr + info->dlpi_phnum, holds)) {
      found.emplace(*info);
    }
    return found ? 1 : 0;
  };
  visit_holder(address, visit, &search);
  return search.found;
}

int LoadedObject::visit_holder(std::uintptr_t address, Visit* visit, void* state) {
  const auto visit_mapped = [&] {
    const dl_phdr_info* const mapped = mapped_object_holding(address);
    if (mapped == nullptr) return 0;
    dl_phdr_info copy = *mapped;
    return visit(&copy, offsetof(dl_phdr_info, dlpi_adds), state);
  };
  if (find_object == nullptr) return visit_mapped();
  FoundObject found{};
  if (find_object(address, &found) != 0) return 0;
  dl_phdr_info object{found.map->l_addr, found.map->l_name};
  if (*object.dlpi_name == '\0') {
    object.dlpi_phdr = reinterpret_cast<const Elf64_Phdr*>(getauxval(AT_PHDR));
    object.dlpi_phnum = getauxval(AT_PHNUM);
  } else if (std::memcmp(found.begin, ELFMAG, SELFMAG) == 0 &&
             found.begin->e_phoff == sizeof *found.begin) {
    object.dlpi_phdr = reinterpret_cast<const Elf64_Phdr*>(found.begin + 1);
    object.dlpi_phnum = found.begin->e_phnum;
  } else {
    return visit_mapped();  // A tool such as patchelf has moved its headers.
  }
  return visit(&object, offsetof(dl_phdr_info, dlpi_adds), state);
}

std::uintptr_t LoadedObject::address_of(const char* name) const {
  const Elf64_Sym* symbol = definition(name);
  return symbol != nullptr ? base_ + symbol->st_value : 0;
}

bool LoadedObject::redefine(const char* name, std::uintptr_t address) const {
  for (const Elf64_Sym* symbol = definition(name); symbol != nullptr;
       symbol = definition(name, symbol)) {
    if (!overwrite(symbol->st_value, address - base_)) return false;
  }
  return true;
}

bool LoadedObject::rebind(Choose* choose) const {
  for (const auto relocations : {data_relocations_, call_relocations_}) {
    for (const Elf64_Rela& relocation : relocations) {
      const int type = ELF64_R_TYPE(relocation.r_info);
      const std::uintptr_t place = base_ + relocation.r_offset;
      if (std::ranges::count(kAddressRelocations, type) == 0 || place % sizeof place != 0) continue;
      const auto& word = *reinterpret_cast<const std::uintptr_t*>(place);
      const std::uintptr_t bound = word;
      const std::uintptr_t chosen =
          choose(names_ + symbols_[ELF64_R_SYM(relocation.r_info)].st_name, bound);
      if (chosen != bound && !overwrite(word, chosen)) return false;
    }
  }
  return true;
}

const Elf64_Sym* LoadedObject::definition(const char* name, const Elf64_Sym* after) const {
  const auto matches = [&](std::uint32_t index) {
    const Elf64_Sym& symbol = symbols_[index];
    if (after != nullptr) return after = &symbol == after ? nullptr : after, false;
    // An indirect function's value is its resolver, which must not be taken for the function.
    return symbol.st_shndx != SHN_UNDEF && ELF64_ST_TYPE(symbol.st_info) != STT_GNU_IFUNC &&
           std::strcmp(names_ + symbol.st_name, name) == 0;
  };
  if (gnu_hash_ != nullptr) {
    std::uint32_t hash = 5381;
    for (const char* letter = name; *letter != '\0'; ++letter) hash = hash * 33 + *letter;
    const std::uint32_t bucket_count = gnu_hash_[0];
    const std::uint32_t first_hashed = gnu_hash_[1];
    const std::uint32_t* buckets = gnu_hash_ + 4 + 2 * gnu_hash_[2];  // After a Bloom filter.
    const std::uint32_t* hashes = buckets + bucket_count;
    for (std::uint32_t i = bucket_count != 0 ? buckets[hash % bucket_count] : 0; i != 0; ++i) {
      const std::uint32_t entry = hashes[i - first_hashed];  // Its lowest bit ends the bucket.
      if ((entry | 1) == (hash | 1) && matches(i)) return &symbols_[i];
      if ((entry & 1) != 0) break;
    }
  } else if (sysv_hash_ != nullptr) {
    std::uint32_t hash = 0;
    for (const char* letter = name; *letter != '\0'; ++letter) {
      hash = (hash << 4) + *letter;
      hash = (hash ^ ((hash >> 24) & 0xf0)) & 0x0fff'ffff;
    }
    const std::uint32_t bucket_count = sysv_hash_[0];
    const std::uint32_t* buckets = sysv_hash_ + 2;
    const std::uint32_t* next = buckets + bucket_count;
    for (std::uint32_t i = bucket_count != 0 ? buckets[hash % bucket_count] : 0; i != 0;
         i = next[i]) {
      if (matches(i)) return &symbols_[i];
    }
  }
  return nullptr;
}

const Elf64_Phdr* LoadedObject::segment_holding(std::uintptr_t address) const {
  const auto segment = std::ranges::find_if(headers_, [&](const Elf64_Phdr& header) {
    return header.p_type == PT_LOAD && address - base_ - header.p_vaddr < header.p_memsz;
  });
  return segment != headers_.end() ? &*segment : nullptr;
}

int LoadedObject::protection_at(std::uintptr_t page, const Elf64_Phdr& segment) const {
  for (const Elf64_Phdr& header : headers_) {
    const std::uintptr_t start = base_ + header.p_vaddr;
    if (header.p_type == PT_GNU_RELRO && page >= page_of(start) &&
        page < page_of(start + header.p_memsz)) {
      return PROT_READ;
    }
  }
  return PROT_READ | ((segment.p_flags & PF_W) != 0 ? PROT_WRITE : 0) |
         ((segment.p_flags & PF_X) != 0 ? PROT_EXEC : 0);
}

bool LoadedObject::overwrite(const std::uintptr_t& word, std::uintptr_t value) const {
  const auto address = reinterpret_cast<std::uintptr_t>(&word);
  const Elf64_Phdr* segment = segment_holding(address);
  if (segment == nullptr) return false;
  const int protection = protection_at(page_of(address), *segment);
  const auto protect = [&](int wanted) {
    return (protection & PROT_WRITE) != 0 ||
           mprotect(reinterpret_cast<void*>(page_of(address)), 1, wanted) == 0;
  };
  if (!protect(protection | PROT_WRITE)) return false;
  const_cast<std::uintptr_t&>(word) = value;
  return protect(protection);
}

}  // namespace lastin::mpi
