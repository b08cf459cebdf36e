// Unwinds the stack of a call into its site's note (timeline/format.h).
#pragma once

#include <span>

#include "probe/mpi/loaded_code.h"
#include "timeline/segment_writer.h"

namespace lastin::mpi {

class SiteFrames {
 public:
  static constexpr std::size_t kMostWords = 160;
  static constexpr std::size_t kMostPythonFrames = 24;

  // Beyond the inner frames, a place that is on the stack again is left out, or else ends it.
  enum class Recursion : std::uint8_t { fold, stop };

  // On the calling thread, from a Caller's `stack` out to its beginning, or to an interpreter.
  void unwind(std::string_view call, std::string_view region, const std::uintptr_t* stack,
              Recursion recursion = Recursion::fold);

  // If so, Python's frames are to be added to the note,
  [[nodiscard]] bool is_pythons() const { return pythons_; }
  // by this.
  void add_pythons_frames();
  // Where the return addresses lie, in words from `stack`, innermost first.
  [[nodiscard]] std::span<const std::int32_t> words() const { return {words_.data(), words_used_}; }
  // Of all the frames, in this process.
  [[nodiscard]] std::uint64_t callers_hash() const {
    return timeline::hash_bytes(
        {reinterpret_cast<const char*>(frames_.data()), frames().size_bytes()});
  }
  // It has only the frames that name the call,
  timeline::Note& note() { return note_; }
  // until this has added all the outer ones.
  void add_callers();
  // Takes them off again, from a note that was so long without.
  void leave_out_callers(std::size_t short_bytes);

 private:
  // Whether to go on. `pointer` is where the frame that returns to `address` ends.
  bool add(std::uintptr_t address, std::uintptr_t pointer);
  void add_naming_frames();
  void note_unknown_callers();
  void add_to_note(std::uintptr_t address);
  [[nodiscard]] std::span<const std::uintptr_t> frames() const {
    return {frames_.data(), frames_used_};
  }

  const std::uintptr_t* stack_ = nullptr;
  const std::uintptr_t* callee_ = nullptr;  // Where the frame before begins.
  Recursion recursion_ = Recursion::fold;
  bool pythons_ = false;
  bool has_pythons_ = false;  // In the note.
  bool cut_ = false;          // The stack goes on beyond `frames_`.
  std::size_t binding_words_ = 0;
  std::size_t words_used_ = 0;
  std::size_t frames_used_ = 0;
  std::array<std::int32_t, kMostWords> words_{};
  std::array<std::uintptr_t, kMostWords> frames_{};  // The program's, without MPI's bindings.
  timeline::Note note_;
};

}  // namespace lastin::mpi
