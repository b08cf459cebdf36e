#include "mpi/symbols.h"

#include <cxxabi.h>
#include <dlfcn.h>
#include <dwarf.h>
#include <elfutils/libdwfl.h>
#include <fmt/format.h>
#include <link.h>

#include <algorithm>
#include <cstdlib>
#include <filesystem>
#include <span>

#include "record/ids.h"

namespace lastin::mpi {
namespace {

template <class T>
using Allocated = std::unique_ptr<T, decltype([](void* memory) { std::free(memory); })>;

// Only what is in the program's own files: the library's usual search may ask a server.
constexpr Dwfl_Callbacks kCallbacks{.find_debuginfo = [](Dwfl_Module*, void**, const char*,
                                                         Dwarf_Addr, const char*, const char*,
                                                         GElf_Word, char**) { return -1; }};

std::string base_name(const char* path) { return std::filesystem::path(path).filename(); }

// The module's file, and the address's offset in it.
std::pair<std::string, std::uintptr_t> locate(Dwfl_Module* module, std::uintptr_t address) {
  if (module == nullptr) return {"unknown", 0};
  Dwarf_Addr start = 0;
  const char* path =
      dwfl_module_info(module, nullptr, &start, nullptr, nullptr, nullptr, nullptr, nullptr);
  return {base_name(path), address - start};
}

Dwarf_Word number(Dwarf_Die& die, unsigned name) {
  Dwarf_Attribute attribute;
  Dwarf_Word value = 0;
  dwarf_formudata(dwarf_attr(&die, name, &attribute), &value);
  return value;
}

// Finds the inlined calls around `address`, outermost first. Unlike dwarf_getscopes, it looks
// inside Fortran modules and at contained procedures.
bool find_inlined(Dwarf_Die& parent, Dwarf_Addr address, std::vector<Dwarf_Die>& inlined) {
  Dwarf_Die die;
  for (int end = dwarf_child(&parent, &die); end == 0; end = dwarf_siblingof(&die, &die)) {
    const int tag = dwarf_tag(&die);
    const bool around = dwarf_haspc(&die, address) == 1;
    if (around && tag == DW_TAG_inlined_subroutine) inlined.push_back(die);
    if (!around && tag != DW_TAG_module && tag != DW_TAG_namespace && tag != DW_TAG_subprogram) {
      continue;
    }
    if (find_inlined(die, address, inlined) || around) return true;
  }
  return false;
}

}  // namespace

std::string plain_function_name(const char* symbol) {
  const Allocated<char> demangled(std::string_view(symbol).starts_with("_Z")
                                      ? abi::__cxa_demangle(symbol, nullptr, nullptr, nullptr)
                                      : nullptr);
  std::string name;
  int depth = 0;
  for (const char c : std::string_view(demangled ? demangled.get() : symbol)) {
    if (c == '(' || c == '<' || c == '[') ++depth;
    if (depth == 0 && (c == '.' || c == '@')) break;
    if (depth == 0) name += c;
    if (depth > 0 && (c == ')' || c == '>' || c == ']')) --depth;
  }
  name.erase(name.find_last_not_of(' ') + 1);
  if (name.ends_with(" const")) name.resize(name.size() - 6);
  name.erase(0, name.rfind(' ') + 1);  // A template's return type.
  if (const auto scope = name.rfind("::"); scope != std::string::npos && scope > 0) {
    if (const auto outer = name.rfind("::", scope - 1); outer != std::string::npos) {
      name.erase(0, outer + 2);
    }
    if (name.starts_with("::")) name.erase(0, 2);
  } else if (const auto mod = name.find("_MOD_"); mod != std::string::npos && name[0] == '_') {
    name.replace(mod, 5, "::").erase(0, 2);
  } else if (!demangled) {
    name.erase(name.find_last_not_of('_') + 1);  // Fortran's trailing underscores.
  }
  return name.empty() ? symbol : name;
}

Symbols::Symbols() : session_(dwfl_begin(&kCallbacks), dwfl_end) {}

Dwfl_Module* Symbols::module_of(std::uintptr_t address) {
  dl_find_object found{};
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (_dl_find_object(reinterpret_cast<void*>(address), &found) != 0) return nullptr;
  const link_map& object = *found.dlfo_link_map;
  const auto [known, added] = modules_.try_emplace(object.l_addr);
  if (added) {
    const bool program = object.l_name[0] == '\0';
    dwfl_report_begin_add(session_.get());
    known->second =
        dwfl_report_elf(session_.get(), program ? program_invocation_name : object.l_name,
                        program ? "/proc/self/exe" : object.l_name, -1, object.l_addr, true);
    dwfl_report_end(session_.get(), nullptr, nullptr);
  }
  return known->second;
}

std::uint64_t Symbols::identity(std::uintptr_t address) {
  const auto [file, offset] = locate(module_of(address), address);
  return hash_name(file) + offset;
}

std::string Symbols::function_at(Dwfl_Module* module, std::uintptr_t address) {
  const auto [known, added] = functions_.try_emplace(module);
  std::vector<Function>& functions = known->second;
  if (added) {
    const int count = dwfl_module_getsymtab(module);
    for (int i = 1; i < count; ++i) {
      GElf_Sym symbol;
      GElf_Addr begin = 0;
      const char* name =
          dwfl_module_getsym_info(module, i, &symbol, &begin, nullptr, nullptr, nullptr);
      if (name != nullptr && GELF_ST_TYPE(symbol.st_info) == STT_FUNC && symbol.st_size > 0) {
        functions.push_back({begin, begin + symbol.st_size, name});
      }
    }
    std::ranges::stable_sort(functions, {}, &Function::begin);
  }
  const auto after = std::ranges::upper_bound(functions, address, {}, &Function::begin);
  if (after != functions.begin() && address < std::prev(after)->end) {
    return plain_function_name(std::prev(after)->symbol);
  }
  const auto [file, offset] = locate(module, address);
  return fmt::format("{}+{:#x}", file, offset);
}

const std::vector<Place>& Symbols::places(std::uintptr_t return_address) {
  std::vector<Place>& places = places_[return_address];
  if (!places.empty()) return places;
  const std::uintptr_t address = return_address - 1;  // Inside the call instruction.
  Dwfl_Module* module = module_of(address);
  Place place;
  Dwarf_Addr bias = 0;
  if (Dwarf_Die* unit = dwfl_module_addrdie(module, address, &bias)) {
    const char* file = dwfl_lineinfo(dwfl_module_getsrc(module, address), nullptr, &place.line,
                                     nullptr, nullptr, nullptr);
    place.file = file != nullptr ? file : "";
    Dwarf_Files* files = nullptr;
    dwarf_getsrcfiles(unit, &files, nullptr);
    std::vector<Dwarf_Die> inlined;
    find_inlined(*unit, address - bias, inlined);
    for (; !inlined.empty(); inlined.pop_back()) {
      Dwarf_Die& call = inlined.back();
      const char* name = dwarf_diename(&call);
      place.function = name != nullptr ? name : "inlined";
      places.push_back(place);
      file = dwarf_filesrc(files, number(call, DW_AT_call_file), nullptr, nullptr);
      place.file = file != nullptr ? file : "";
      place.line = static_cast<int>(number(call, DW_AT_call_line));
    }
  }
  place.function = function_at(module, address);
  places.push_back(place);
  return places;
}

}  // namespace lastin::mpi
