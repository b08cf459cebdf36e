#include "probe/mpi/site_frames.h"

#include <unwind.h>

#include <climits>
#include <utility>

#include "probe/mpi/preload/loaded_object.h"
#include "probe/mpi/python_frames.h"
#include "probe/mpi/tasks.h"
#include "timeline/libraries.h"

namespace lastin::mpi {
namespace {

using timeline::kInnerFrames;

// Beside the inner frames, a name has room for so many: MPI's bindings, or else the executable's.
constexpr std::size_t kSpareWords = 3;

// Where `address` is kept by the frame that lies from `low` up to `high` and returns to it.
const std::uintptr_t* return_slot([[maybe_unused]] const std::uintptr_t* low,
                                  const std::uintptr_t* high,
                                  [[maybe_unused]] std::uintptr_t address) {
#ifdef __aarch64__
  // Anywhere, but mostly near the bottom, and with a signature in its top 16 bits or without.
  return std::find_if(low, high - 1,
                      [&](std::uintptr_t word) { return (word ^ address) << 16 == 0; });
#else
  return high - 1;
#endif
}

// Its own frames change as it warms up, and say nothing of the program.
bool is_interpreter(std::uintptr_t address) {
  const auto object = LoadedObject::holding(address);
  return object && object->defines("Py_IsInitialized");
}

}  // namespace

void SiteFrames::unwind(std::string_view call, std::string_view region, const std::uintptr_t* stack,
                        Recursion recursion) {
  recursion_ = recursion;
  stack_ = stack;
  callee_ = stack - 1;
  pythons_ = has_pythons_ = cut_ = false;
  binding_words_ = words_used_ = frames_used_ = 0;
  _Unwind_Backtrace(
      [](_Unwind_Context* frame, void* self) {
        const bool more =
            static_cast<SiteFrames*>(self)->add(_Unwind_GetIP(frame), _Unwind_GetCFA(frame));
        return more ? _URC_NO_REASON : _URC_NORMAL_STOP;
      },
      this);
  note_.clear();
  note_.text(call);
  note_.text(region);
  add_naming_frames();
}

bool SiteFrames::add(std::uintptr_t address, std::uintptr_t pointer) {
  const auto base = reinterpret_cast<std::uintptr_t>(stack_);
  if (pointer < base) return true;  // One of our own.
  const Code code(address);
  if (address == 0 || code.file_contains("/libc.so") || code.file_contains("/libc-2.") ||
      pointer - base > INT_MAX)
    return false;
  const bool inner = frames_used_ < kInnerFrames;
  const bool again = !inner && std::ranges::count(frames(), address) > 0;
  if (again && recursion_ == Recursion::stop) return cut_ = true, false;
  if (frames_used_ > 0 && python_frames_are_known() && is_interpreter(address)) {
    // A program with the interpreter inside it has frames of its own there.
    pythons_ = !is_interpreter(frames_[0]);
    if (pythons_ || !inner) return false;
  }
  const std::uintptr_t* const above = stack_ + (pointer - base) / sizeof base;
  const std::uintptr_t* const slot = return_slot(std::exchange(callee_, above), above, address);
  // MPI and a wrapper also lie between a callback and the program's call that led to it.
  const bool programs = !code.is_probe() && !code.in_mpi_layer() && !tasks::runtime.has(code);
  if (programs || (frames_used_ == 0 && words_used_ < kSpareWords)) {
    words_[words_used_++] = static_cast<std::int32_t>(slot - stack_);
    binding_words_ += programs ? 0 : 1;
  }
  if (!programs) return true;
  if (frames_used_ == 0) code.note_as_programs();
  // mpi4py and ctypes only pass on Python's calls.
  pythons_ = python_frames_are_known() && (code.file_contains("/libffi") ||
                                           (frames_used_ == 0 && code.file_contains("/mpi4py/")));
  if (!pythons_ && !again) frames_[frames_used_++] = address;
  cut_ = words_used_ == kMostWords;
  return !pythons_ && !cut_;
}

void SiteFrames::add_naming_frames() {
  const auto all = frames();
  for (const std::uintptr_t address : all.first(std::min(all.size(), kInnerFrames)))
    add_to_note(address);
  if (all.size() <= kInnerFrames || python_frames_are_known()) return;
  // A library can be any number of frames deep where it calls MPI.
  const auto in_executable = [](std::uintptr_t address) { return Code(address).is_executable(); };
  auto own = std::ranges::find_if(all, in_executable);
  std::size_t left = kSpareWords - binding_words_;
  if (own == all.end() || own < all.begin() + kInnerFrames || left == 0) return;
  add_to_note(own[-1]);
  for (; left > 0 && own != all.end() && in_executable(*own); --left) add_to_note(*own++);
}

// Behind a deep library they follow its entry point, as an executable's frames do.
void SiteFrames::add_pythons_frames() {
  if (frames_used_ >= kInnerFrames) add_to_note(frames().back());
  add_python_frames(note_, kInnerFrames);
  has_pythons_ = true;
}

void SiteFrames::add_callers() {
  // Python's texts may have filled two thirds of the note.
  constexpr std::size_t kMostBeforePythons = 96;
  const std::size_t short_bytes = note_.view().size();
  note_.fixed(timeline::kCallersFollow);
  const auto callers = frames().subspan(std::min(frames_used_, kInnerFrames));
  bool cut = cut_ || (has_pythons_ && callers.size() > kMostBeforePythons);
  for (const std::uintptr_t address :
       callers.first(std::min(callers.size(), has_pythons_ ? kMostBeforePythons : kMostWords)))
    add_to_note(address);
  if (has_pythons_ && !cut)
    cut = !add_python_callers(note_, frames_used_ >= kInnerFrames ? 0 : kInnerFrames,
                              kMostPythonFrames);
  if (cut) note_unknown_callers();
  if (note_.view().size() == short_bytes + sizeof timeline::kCallersFollow)
    note_.cut_to(short_bytes);
}

void SiteFrames::leave_out_callers(std::size_t short_bytes) {
  if (note_.view().size() == short_bytes) return;
  note_.cut_to(short_bytes + sizeof timeline::kCallersFollow);
  note_unknown_callers();
}

void SiteFrames::note_unknown_callers() {
  note_.fixed(std::uint16_t{0});
  note_.text("");
  note_.text("");
  note_.fixed(std::int32_t{0});
}

void SiteFrames::add_to_note(std::uintptr_t address) {
  const Code code(address);
  const std::uint16_t module = code.module();
  if (module == 0) return;
  note_.fixed(module);
  note_.fixed(code.offset());
}

}  // namespace lastin::mpi
