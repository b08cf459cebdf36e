#include "agent/process/unwinder.h"

#include <dwarf.h>
#include <fcntl.h>
#include <sys/auxv.h>

#include <cstring>
#include <filesystem>

#include "clock/ticks.h"
#include "os/fd.h"
#include "timeline/libraries.h"

namespace lastin::agent {
namespace {

using timeline::Sample;

constexpr std::size_t kMostUnwoundFrames = 96;
constexpr std::size_t kMostGuesses = 16;
constexpr std::size_t kWordBytes = sizeof(std::uint64_t);

// The library's own way to the kernel's code in a process is to attach to it. Ours is the same
// code.
Elf* own_vdso() {
  static std::string image = [] {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    const auto* header = reinterpret_cast<const Elf64_Ehdr*>(getauxval(AT_SYSINFO_EHDR));
    if (header == nullptr) return std::string();
    return std::string(reinterpret_cast<const char*>(header),
                       header->e_shoff + std::size_t{header->e_shnum} * header->e_shentsize);
  }();
  return elf_memory(image.data(), image.size());
}

// It keeps no descriptor, of which a host's ranks would need thousands.
int map_module(Dwfl_Module* /*module*/, void** /*data*/, const char* name, Dwarf_Addr /*base*/,
               char** /*file*/, Elf** elf) {
  std::error_code missing;
  if (std::string_view(name).starts_with("[vdso")) {
    *elf = own_vdso();
  } else if (std::filesystem::is_regular_file(name, missing)) {
    const Fd file(open(name, O_RDONLY | O_CLOEXEC));
    *elf = elf_begin(file.get(), ELF_C_READ_MMAP_PRIVATE, nullptr);
    elf_cntl(*elf, ELF_C_FDDONE);
  }
  return -1;
}

using FrameRules = std::unique_ptr<Dwarf_Frame, void (*)(void*)>;

FrameRules rules_at(Dwfl* session, Dwarf_Addr address) {
  Dwarf_Addr bias = 0;
  Dwarf_CFI* const table = dwfl_module_eh_cfi(dwfl_addrmodule(session, address), &bias);
  Dwarf_Frame* found = nullptr;
  dwarf_cfi_addrframe(table, address - bias, &found);
  return {found, std::free};
}

bool is_outermost(Dwfl* session, Dwarf_Addr address) {
  std::array<Dwarf_Op, 3> room{};
  Dwarf_Op* rule = nullptr;
  std::size_t steps = 0;
  return dwarf_frame_register(rules_at(session, address).get(), Sample::kReturnAddress, room.data(),
                              &rule, &steps) == 0 &&
         steps == 0;
}

bool needs_frame_pointer(Dwfl* session, Dwarf_Addr address) {
  const FrameRules rules = rules_at(session, address);
  Dwarf_Op* rule = nullptr;
  std::size_t steps = 0;
  return dwarf_frame_cfa(rules.get(), &rule, &steps) == 0 && steps > 0 &&
         (rule->atom == DW_OP_breg0 + Sample::kFramePointer ||
          (rule->atom == DW_OP_bregx && rule->number == Sample::kFramePointer));
}

// The kernel has a signal's handler return there, and no call comes before it.
bool ends_a_handler(Dwfl* session, Dwarf_Addr address) {
  bool of_signal = false;
  dwarf_frame_info(rules_at(session, address).get(), nullptr, nullptr, &of_signal);
  return of_signal;
}

constexpr Dwfl_Callbacks kMapped{.find_elf = map_module, .find_debuginfo = no_debug_file};

}  // namespace

const Dwfl_Thread_Callbacks Unwinder::kThread{
    .next_thread = [](Dwfl*, void*, void**) -> pid_t { return 0; },
    .get_thread = [](Dwfl*, pid_t, void* self, void** thread) { return *thread = self, true; },
    .memory_read =
        [](Dwfl*, Dwarf_Addr address, Dwarf_Word* value, void* self) {
          const auto word = static_cast<Unwinder*>(self)->word_at(address);
          return *value = word.value_or(0), word.has_value();
        },
    .set_initial_registers =
        [](Dwfl_Thread* thread, void* unwinder) {
          const Unwinder& self = *static_cast<Unwinder*>(unwinder);
          const auto& registers = self.sample_->registers;
          for (std::size_t i = 0; i < registers.size(); ++i) {
            if (self.sample_->header.kind == Sample::Kind::running || i == Sample::kStackPointer ||
                i == Sample::kProgramCounter) {
              dwfl_thread_state_registers(thread, static_cast<int>(i), 1, &registers[i]);
            }
          }
          dwfl_thread_state_register_pc(thread, registers[Sample::kProgramCounter]);
          if (self.frame_pointer_) {
            dwfl_thread_state_registers(thread, Sample::kFramePointer, 1, &*self.frame_pointer_);
          }
          return true;
        }};

// Once a second at most. What was known stays if the process has gone.
bool Unwinder::read_mappings() {
  const auto now_ns = static_cast<std::uint64_t>(MachineClock::read_ns(CLOCK_MONOTONIC));
  if (read_at_ns_ != 0 && now_ns - read_at_ns_ < kSecond) return false;
  read_at_ns_ = now_ns;
  decltype(session_) fresh(dwfl_begin(&kMapped), dwfl_end);
  if (dwfl_linux_proc_report(fresh.get(), process_) != 0 ||
      dwfl_report_end(fresh.get(), nullptr, nullptr) != 0 ||
      !dwfl_attach_state(fresh.get(), nullptr, process_, &kThread, this)) {
    return false;
  }
  session_ = std::move(fresh);
  return true;
}

std::optional<std::uint64_t> Unwinder::word_at(std::uint64_t address) const {
  const std::uint64_t offset = address - sample_->registers[Sample::kStackPointer];
  const std::size_t size = std::min<std::size_t>(sample_->header.size, sample_->bytes.size());
  if (offset >= size || size - offset < kWordBytes) return std::nullopt;
  std::uint64_t word = 0;
  std::memcpy(&word, &sample_->bytes[offset], sizeof word);
  return word;
}

std::optional<timeline::ReturnAddress> Unwinder::locate(std::uint64_t address) const {
  Dwfl_Module* const module = dwfl_addrmodule(session_.get(), address);
  Dwarf_Addr begin = 0;
  Dwarf_Addr end = 0;
  Dwarf_Addr bias = 0;
  const char* const name =
      dwfl_module_info(module, nullptr, &begin, &end, nullptr, nullptr, nullptr, nullptr);
  if (address < begin || address >= end || dwfl_module_getelf(module, &bias) == nullptr) {
    return std::nullopt;
  }
  return timeline::ReturnAddress{name[0] == '[' ? "[vdso]" : name, address - bias};
}

Unwinder::Frames Unwinder::walk(std::optional<std::uint64_t> frame_pointer) {
  frame_pointer_ = frame_pointer;
  Frames frames;
  const auto add = [](Dwfl_Frame* frame, void* all) -> int {
    Frames& found = *static_cast<Frames*>(all);
    Dwarf_Addr address = 0;
    bool interrupted = false;
    if (!dwfl_frame_pc(frame, &address, &interrupted)) return DWARF_CB_ABORT;
    if (interrupted && found.after_handler == 0) found.after_handler = found.addresses.size();
    // As if the instruction were a call.
    found.addresses.push_back(address + (interrupted ? 1 : 0));
    dwfl_frame_reg(frame, Sample::kStackPointer, &found.stack);
    return found.addresses.size() < kMostUnwoundFrames ? DWARF_CB_OK : DWARF_CB_ABORT;
  };
  // The outermost frame says that it has no caller. The library also stops at a word that is 0.
  frames.whole = dwfl_getthread_frames(session_.get(), process_, add, &frames) == 0 &&
                 !frames.addresses.empty() &&
                 is_outermost(session_.get(), frames.addresses.back() - 1);
  return frames;
}

// The kernel does not tell a blocked thread's frame pointer, which a function needs if it was not
// optimised or has an array of varying size. It points just below a return address, whose call
// leads to that function; calls that returned long ago have left others.
Unwinder::Frames Unwinder::guess_frame_pointer(Frames known) {
  const auto callee = locate(known.addresses.back());
  if (!callee || !needs_frame_pointer(session_.get(), known.addresses.back() - 1)) return known;
  std::vector<std::uint64_t> doubtful;
  for (std::uint64_t place = known.stack; const auto word = word_at(place + kWordBytes);
       place += kWordBytes) {
    const auto caller = locate(*word);
    if (!caller) continue;
    const Symbols::Call call = symbols_(caller->module)
                                   .call_before(caller->offset, caller->module == callee->module
                                                                    ? std::optional(callee->offset)
                                                                    : std::nullopt);
    if (call == Symbols::Call::direct) return walk(place);
    // Failing that, one whose caller keeps a frame pointer too. A system's library may have been
    // built with them when the program was not, and its frames are small.
    const std::uint64_t saved = word_at(place).value_or(0);
    const bool likely =
        (saved > place && word_at(saved)) || timeline::is_system_library(callee->module);
    if ((call == Symbols::Call::possible && likely) ||
        (sample_->header.in_call && ends_a_handler(session_.get(), *word))) {
      doubtful.push_back(place);
    }
  }
  doubtful.resize(std::min(doubtful.size(), kMostGuesses));
  for (const std::uint64_t place : doubtful) {
    if (Frames more = walk(place); more.whole) return more;
  }
  return known;
}

std::vector<timeline::ReturnAddress> Unwinder::unwind(const Sample& sample) {
  if (!session_ && !read_mappings()) return {};
  sample_ = &sample;
  Frames frames = walk({});
  if (frames.addresses.empty() || !locate(frames.addresses.back())) {
    if (read_mappings()) frames = walk({});  // A library may have been opened since.
  }
  if (!frames.whole && !frames.addresses.empty() && sample.header.kind != Sample::Kind::running) {
    frames = guess_frame_pointer(std::move(frames));
  }
  std::vector<timeline::ReturnAddress> located;
  for (const std::uint64_t address : frames.addresses) {
    auto place = locate(address);
    if (!place) break;
    place->at_signal = !located.empty() && located.size() == frames.after_handler;
    located.push_back(std::move(*place));
  }
  return located;
}

}  // namespace lastin::agent
