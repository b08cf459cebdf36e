#include "probe/mpi/nesting.h"

#include <dlfcn.h>
#include <unwind.h>

#include "probe/mpi/loaded_code.h"
#include "timeline/format.h"

namespace lastin::mpi {

// What the stack holds at `outer` shows nothing, since a later frame may have left it unwritten.
Nesting::Kind Nesting::of(const std::uintptr_t* inner, const std::uintptr_t* outer) {
  struct Search {
    std::uintptr_t from;
    std::uintptr_t to;
    bool met_program = false;
    bool met_wrapper = false;
    bool passed = false;

    bool add(std::uintptr_t address, std::uintptr_t pointer) {
      if (pointer < from) return true;  // The inner call's wrapper.
      passed = pointer > to;
      if (passed) return false;
      const Code code(address);
      met_wrapper = code.is_probe();
      met_program = met_program || code.is_programs();
      return !met_wrapper;
    }
  } search{reinterpret_cast<std::uintptr_t>(inner), reinterpret_cast<std::uintptr_t>(outer)};
  if (search.from >= search.to) return Kind::none;
  const std::uint64_t call = timeline::mixed(timeline::mixed(inner[-1], search.from), search.to);
  std::uint64_t& seen = librarys_[call / 2 % librarys_.size()];
  if (seen == call) return Kind::library;

  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* state) {
        const bool more =
            static_cast<Search*>(state)->add(_Unwind_GetIP(frame), _Unwind_GetCFA(frame));
        return more ? _URC_NO_REASON : _URC_NORMAL_STOP;
      },
      &search);
  if (search.met_program) return search.met_wrapper ? Kind::callback : Kind::none;
  if (search.passed) return Kind::none;
  seen = call;
  return Kind::library;
}

bool is_in_signal_handler() {
  int interrupted = 0;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* state) {
        _Unwind_GetIPInfo(frame, static_cast<int*>(state));
        return *static_cast<int*>(state) != 0 ? _URC_NORMAL_STOP : _URC_NO_REASON;
      },
      &interrupted);
  return interrupted != 0;
}

bool is_called_from(std::string_view function) {
  struct Search {
    std::string_view function;
    bool found = false;
  } search{function};
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* state) {
        auto& [name, found] = *static_cast<Search*>(state);
        Dl_info code{};
        found = dladdr(reinterpret_cast<void*>(_Unwind_GetIP(frame)), &code) != 0 &&
                code.dli_sname != nullptr && name == code.dli_sname;
        return found ? _URC_NORMAL_STOP : _URC_NO_REASON;
      },
      &search);
  return search.found;
}

}  // namespace lastin::mpi
