// The library that is preloaded into launchers, shells and ranks alike. It knows no MPI library's
// types: each symbol only jumps through a slot. The first MPI call finds out which library the
// program uses, and fills the slots with the wrappers built for it, or else with its own functions.
//
// Fortran bindings call the C library under either of a call's two names, so both are taken.
#include <dlfcn.h>
#include <link.h>

#include <cstdio>
#include <cstdlib>
#include <filesystem>
#include <mutex>
#include <string>
#include <vector>

#include "mpi/preload/slots.h"

namespace lastin::mpi {

extern "C" {
void lastin_first_call();
void lastin_no_call();
void lastin_bind();

constinit std::array<void (*)(), kSlots> lastin_slots = [] {
  std::array<void (*)(), kSlots> slots{};
  for (std::size_t i = 0; i < kSlots; ++i) {
    slots[i] = i < kRegionBegin ? lastin_first_call : lastin_no_call;
  }
  return slots;
}();
}

// MPI's arguments are all integers and pointers, so six registers and the stack hold them.
asm(R"(
  .pushsection .text
  .set slot, 0
  .macro export names:vararg
    .irp name, \names
      .globl \name
      .type \name, @function
      \name:
    .endr
    lea lastin_slots + 8 * slot(%rip), %r11
    jmp *(%r11)
    .set slot, slot + 1
  .endm
)"
#define CALL(name, ...) "export MPI_" #name ", PMPI_" #name "\n"
#define MPI4 CALL
#include "mpi/calls.def"
    R"(
  export lastin_region_begin
  export lastin_region_end, lastin_region_end_
  export lastin_region_begin_

lastin_first_call:
  .irp register, rdi, rsi, rdx, rcx, r8, r9, r11
    push %\register
  .endr
  call lastin_bind
  .irp register, r11, r9, r8, rcx, rdx, rsi, rdi
    pop %\register
  .endr
  jmp *(%r11)
lastin_no_call:
  ret
  .popsection
)");

namespace {

std::filesystem::path file_holding(const void* address) {
  Dl_info info{};
  return dladdr(address, &info) != 0 ? info.dli_fname : "";
}

// Python loads its MPI library privately, where RTLD_NEXT does not see it.
void* find_mpi_library() {
  std::vector<std::string> files;
  dl_iterate_phdr(
      [](dl_phdr_info* object, std::size_t, void* list) {
        static_cast<decltype(files)*>(list)->emplace_back(object->dlpi_name);
        return 0;
      },
      &files);
  for (const std::string& file : files) {
    void* library = dlopen(file.c_str(), RTLD_LAZY | RTLD_NOLOAD);
    void* init = library != nullptr ? dlsym(library, "PMPI_Init") : nullptr;
    if (init != nullptr && file_holding(init) == file && file != file_holding(&lastin_slots)) {
      return library;
    }
  }
  return nullptr;
}

bool first_rank() {
  for (const char* name : {"OMPI_COMM_WORLD_RANK", "PMI_RANK", "SLURM_PROCID"}) {
    if (const char* rank = std::getenv(name)) return std::string_view(rank) == "0";
  }
  return true;
}

// Wrappers lie beside this library, each named after the MPI library that it is for.
void wrap(const std::string& mpi, Slots& slots) {
  const std::filesystem::path folder = file_holding(&lastin_slots).parent_path();
  const std::string prefix = "liblastin-for-";
  const std::filesystem::path file = folder / (prefix + mpi);
  std::error_code ignored;
  if (std::filesystem::exists(file, ignored)) {
    if (void* wrappers = dlopen(file.c_str(), RTLD_NOW)) {
      reinterpret_cast<Wrap*>(dlsym(wrappers, kWrapSymbol))(slots);
    } else {
      std::fprintf(stderr, "lastin: this rank is not profiled: %s\n", dlerror());
    }
  } else if (first_rank()) {
    std::string built;
    for (const auto& entry : std::filesystem::directory_iterator(folder, ignored)) {
      const std::string name = entry.path().filename();
      if (name.starts_with(prefix)) built += " " + name.substr(prefix.size());
    }
    std::fprintf(stderr,
                 "lastin: this run is not profiled: its MPI library is %s, but lastin was built "
                 "for:%s; rebuild lastin with that library in PKG_CONFIG_PATH\n",
                 mpi.c_str(), built.c_str());
  }
}

void bind() {
  void* library = find_mpi_library();
  Slots slots{};
  for (std::size_t i = 0; i < kRegionBegin; ++i) {
    // A stand-in for MPI, as serial builds of solvers have, lacks the profiling names.
    slots[i] = library != nullptr ? dlsym(library, (std::string("P") + kCallNames[i]).c_str())
                                  : dlsym(RTLD_NEXT, kCallNames[i]);
  }
  if (library != nullptr) wrap(file_holding(slots[kInit]).filename(), slots);
  for (std::size_t i = 0; i < kSlots; ++i) {
    if (i >= kRegionBegin && slots[i] == nullptr) continue;
    lastin_slots[i] = reinterpret_cast<void (*)()>(slots[i]);
  }
}

}  // namespace

void lastin_bind() {
  static std::once_flag once;
  std::call_once(once, bind);
}

}  // namespace lastin::mpi
