#include "probe/mpi/python_frames.h"

#include <dlfcn.h>

#include <cstdlib>

#include "probe/mpi/python_lines.h"
#include "timeline/thread_peek.h"

namespace lastin::mpi {
namespace {

using Address = std::uintptr_t;

// For the calling thread's frames.
struct OwnMemory {
  template <class Value = Address>
  static Value read(Address address) {
    return *reinterpret_cast<const Value*>(address);  // NOLINT(performance-no-int-to-ptr)
  }
};

// For another's, which may be freed at any time. What is not mapped reads as 0.
class CopiedMemory {
 public:
  template <class Value = Address>
  Value read(Address address) {
    const Address offset = address % block_.size();
    if (address - offset != block_address_) {
      block_address_ = address - offset;
      if (timeline::copy_memory(process_, block_address_, block_) != block_.size()) block_ = {};
    }
    Value value{};
    std::memcpy(&value, &block_[offset], std::min(sizeof value, block_.size() - offset));
    return value;
  }

 private:
  pid_t process_ = getpid();
  Address block_address_ = 0;
  std::array<char, 512> block_{};
};

// Offsets in bytes.
struct Layout {
  long last_minor;
  Address frame_in_thread;
  bool through_c_frame;  // That leads to a record on the C stack first,
  Address frame_in_c_frame;
  Address code_in_frame;
  Address caller_in_frame;
  Address instruction_in_frame;
  Address ascii_head;  // Before the characters of such a text,
  Address text_head;   // and of any other.
};
constexpr long kFirstMinor = 8;
constexpr std::array<Layout, 5> kLayouts{{{9, 24, false, 0, 32, 24, 104, 48, 72},
                                          {10, 24, false, 0, 32, 24, 96, 48, 72},
                                          {11, 56, true, 8, 32, 48, 56, 48, 72},
                                          {12, 56, true, 0, 0, 8, 56, 40, 56},
                                          {14, 72, false, 0, 0, 8, 56, 40, 56}}};
constexpr Address kObjectBytes = 16;
constexpr Address kTypeInObject = 8;
constexpr Address kLengthInObject = 16;
constexpr Address kBytesHead = 32;
constexpr Address kStateInText = 32;
constexpr Address kSizeInType = 32;
constexpr Address kMembersInType = 240;
constexpr Address kOwnerInFrame = 70;  // In 3.12, whose own entry frames have code too.
constexpr char kOwnedByInterpreter = 3;
constexpr Address kReferenceTags = 3;
// Freed memory may hold any length, and frames that lead in a circle.
constexpr Address kMostTableBytes = 16 << 20;
constexpr std::size_t kMostHiddenFrames = 64;

class Interpreter {
 public:
  Interpreter() {
    const auto version = find<const char*()>("Py_GetVersion");
    if (version == nullptr || code_type_ == 0) return;
    const std::string_view text = version();
    // Builds without the lock, or that trace references, have a longer head on each object.
    const auto plain_type = reinterpret_cast<Address>(dlsym(RTLD_DEFAULT, "PyBaseObject_Type"));
    if (!text.starts_with("3.") || OwnMemory::read(plain_type + kSizeInType) != kObjectBytes)
      return;
    minor_ = std::strtol(text.data() + 2, nullptr, 10);
    const auto* layout = std::ranges::lower_bound(kLayouts, minor_, {}, &Layout::last_minor);
    if (minor_ < kFirstMinor || layout == kLayouts.end()) return;
    name_in_code_ = offset_in_code("co_name");
    file_in_code_ = offset_in_code("co_filename");
    first_line_in_code_ = offset_in_code("co_firstlineno");
    lines_in_code_ = offset_in_code(minor_ < 10 ? "co_lnotab" : "co_linetable");
    if (std::min({name_in_code_, file_in_code_, first_line_in_code_, lines_in_code_}) != 0)
      layout_ = layout;
  }

  [[nodiscard]] bool known() const { return layout_ != nullptr; }
  [[nodiscard]] long minor_version() const { return minor_; }
  [[nodiscard]] bool runs() const { return known() && running_() != 0; }
  [[nodiscard]] Address own_thread() const { return runs() ? thread_() : 0; }

  // `visit` gets the texts of each frame's function and file, and its line.
  void each_frame(auto& memory, Address thread, std::size_t count, auto visit) const {
    each_place(memory, thread, count, [&](Address code, long offset) {
      const int line = line_of(memory, code, offset);
      if (line > 0) visit(function_of(memory, code), file_of(memory, code), line);
      return line > 0;
    });
  }

  Address function_of(auto& memory, Address code) const {
    return memory.read(code + name_in_code_);
  }
  Address file_of(auto& memory, Address code) const { return memory.read(code + file_in_code_); }
  int first_line_of(auto& memory, Address code) const {
    return memory.template read<int>(code + first_line_in_code_);
  }

  // `visit` gets each frame's code and the offset in that, and says whether the frame counts.
  void each_place(auto& memory, Address thread, std::size_t count, auto visit) const {
    if (thread == 0) return;
    Address frame = memory.read(thread + layout_->frame_in_thread);
    if (layout_->through_c_frame) frame = memory.read(frame + layout_->frame_in_c_frame);
    for (std::size_t left = count + kMostHiddenFrames; frame != 0 && count > 0 && left-- > 0;
         frame = memory.read(frame + layout_->caller_in_frame)) {
      const Address code = memory.read(frame + layout_->code_in_frame) & ~kReferenceTags;
      if (code == 0 || memory.read(code + kTypeInObject) != code_type_) continue;
      // The interpreter has frames of its own between the program's.
      if (minor_ == 12 && memory.template read<char>(frame + kOwnerInFrame) == kOwnedByInterpreter)
        continue;
      if (visit(code, offset_of(memory, frame, code))) --count;
    }
  }

  // Its last `most` characters.
  void each_character(auto& memory, Address text, Address most, auto visit) const {
    const Address length = memory.read(text + kLengthInObject);
    const unsigned state = memory.template read<std::uint8_t>(text + kStateInText);
    const unsigned width = state >> 2 & 7;
    const bool is_inline = (state & 0x20) != 0;
    const bool is_ascii = (state & 0x40) != 0;
    const Address first = !is_inline ? memory.read(text + layout_->text_head)
                          : is_ascii ? text + layout_->ascii_head
                                     : text + layout_->text_head;
    for (Address i = length - std::min(length, most); i < length; ++i) {
      const Address at = first + i * width;
      visit(width == 4   ? memory.template read<char32_t>(at)
            : width == 2 ? char32_t{memory.template read<char16_t>(at)}
                         : char32_t{memory.template read<std::uint8_t>(at)});
    }
  }

 private:
  template <class Signature>
  static Signature* find(const char* name) {
    return reinterpret_cast<Signature*>(dlsym(RTLD_DEFAULT, name));
  }

  [[nodiscard]] Address offset_in_code(std::string_view name) const {
    struct Member {
      const char* name;
      int type;
      Address offset;
      int flags;
      const char* description;
    };
    const auto* member = OwnMemory::read<const Member*>(code_type_ + kMembersInType);
    while (member->name != nullptr && member->name != name) ++member;
    return member->offset;
  }

  [[nodiscard]] long offset_of(auto& memory, Address frame, Address code) const {
    const Address place = frame + layout_->instruction_in_frame;
    const Address instructions = code + OwnMemory::read(code_type_ + kSizeInType);
    return minor_ >= 11 ? static_cast<long>(memory.read(place) - instructions)
                        : memory.template read<int>(place) * (minor_ == 10 ? 2L : 1L);
  }

  [[nodiscard]] int line_of(auto& memory, Address code, long offset) const {
    const int first_line = first_line_of(memory, code);
    const Address table = memory.read(code + lines_in_code_);
    Address next = table + kBytesHead;
    const Address end = next + std::min(memory.read(table + kLengthInObject), kMostTableBytes);
    return python_line_at(minor_, offset, first_line, [&] {
      return next < end ? int{memory.template read<std::uint8_t>(next++)} : kEndOfPythonLines;
    });
  }

  // These only read.
  int (*running_)() = find<int()>("Py_IsInitialized");
  Address (*thread_)() = find<Address()>("PyGILState_GetThisThreadState");
  Address code_type_ = reinterpret_cast<Address>(dlsym(RTLD_DEFAULT, "PyCode_Type"));
  long minor_ = 0;
  Address name_in_code_ = 0;
  Address file_in_code_ = 0;
  Address first_line_in_code_ = 0;
  Address lines_in_code_ = 0;
  const Layout* layout_ = nullptr;
};

// The probe is loaded from inside MPI_Init, when Python is there.
const Interpreter interpreter;  // NOLINT(cert-err58-cpp)
// As that thread last found it.
constinit std::atomic<Address> main_thread = 0;  // NOLINT(*-avoid-non-const-global-variables)

constexpr Address kMostCharacters = 255;

// As UTF-8. Python keeps a file name's other bytes as lone surrogates.
void add_text(timeline::Note& note, auto& memory, Address text) {
  std::array<char, 4 * kMostCharacters> bytes{};
  std::size_t size = 0;
  interpreter.each_character(memory, text, kMostCharacters, [&](char32_t point) {
    if (point < 0x80 || (point >= 0xdc80 && point <= 0xdcff)) {
      bytes[size++] = static_cast<char>(point);
      return;
    }
    int more = point < 0x800 ? 1 : point < 0x1'0000 ? 2 : 3;
    bytes[size++] = static_cast<char>(0xff80U >> more | point >> 6 * more);
    while (more-- > 0) bytes[size++] = static_cast<char>(0x80 | (point >> 6 * more & 0x3f));
  });
  note.text({bytes.data(), size});
}

void add_frames(timeline::Note& note, auto memory, Address thread, std::size_t frames) {
  interpreter.each_frame(memory, thread, frames, [&](Address function, Address file, int line) {
    note.fixed(std::uint16_t{0});
    add_text(note, memory, function);
    add_text(note, memory, file);
    note.fixed(std::int32_t{line});
  });
}

}  // namespace

bool python_frames_are_known() { return interpreter.known(); }

long python_minor_version() { return interpreter.minor_version(); }

std::uint64_t python_stack_hash(std::size_t frames, std::size_t spelt) {
  // Code that has been freed leaves its addresses to other code, so the texts' ends count too.
  constexpr Address kHashedCharacters = 16;
  std::uint64_t hash = 0;
  std::size_t seen = 0;
  OwnMemory memory;
  interpreter.each_place(memory, interpreter.own_thread(), frames, [&](Address code, long offset) {
    for (const Address text :
         {interpreter.function_of(memory, code), interpreter.file_of(memory, code)}) {
      hash = timeline::mixed(hash, text);
      if (seen >= spelt) continue;
      interpreter.each_character(memory, text, kHashedCharacters,
                                 [&](char32_t point) { hash = 131 * hash + point; });
    }
    hash = timeline::mixed(
        hash, code + (static_cast<Address>(interpreter.first_line_of(memory, code)) << 40));
    hash = timeline::mixed(hash, offset);
    ++seen;
    return true;
  });
  return hash;
}

bool add_python_callers(timeline::Note& site, std::size_t first, std::size_t end) {
  OwnMemory memory;
  bool fits = true;
  std::size_t seen = 0;
  const auto add = [&](Address function, Address /*file*/, int line) {
    if (seen++ < first) return;
    fits =
        fits && seen <= end && site.view().size() + 2 * kMostCharacters < timeline::Note::kMaxBytes;
    if (!fits) return;
    site.fixed(std::uint16_t{0});
    add_text(site, memory, function);
    site.text("");
    site.fixed(std::int32_t{line});
  };
  interpreter.each_frame(memory, interpreter.own_thread(), end + 1, add);
  return fits;
}

void add_python_frames(timeline::Note& site, std::size_t frames) {
  note_python_thread();
  add_frames(site, OwnMemory(), interpreter.own_thread(), frames);
}

void note_python_thread() {
  if (interpreter.known() && syscall(SYS_gettid) == getpid())
    main_thread = interpreter.own_thread();
}

void add_main_threads_python_frames(timeline::Note& note, std::size_t frames) {
  if (interpreter.runs()) add_frames(note, CopiedMemory(), main_thread, frames);
}

}  // namespace lastin::mpi
