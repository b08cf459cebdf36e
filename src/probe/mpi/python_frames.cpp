#include "probe/mpi/python_frames.h"

#include <dlfcn.h>

#include <cstdlib>

namespace lastin::mpi {
namespace {

using Address = std::uintptr_t;

template <class Value = Address>
Value read_at(Address address) {
  return *reinterpret_cast<const Value*>(address);  // NOLINT(performance-no-int-to-ptr)
}

// Offsets in bytes.
struct Layout {
  long last_minor;
  Address frame_in_thread;
  bool through_c_frame;  // That leads to a record on the C stack first,
  Address frame_in_c_frame;
  Address code_in_frame;
  Address caller_in_frame;
};
constexpr long kFirstMinor = 8;
constexpr std::array<Layout, 4> kLayouts{{{10, 24, false, 0, 32, 24},
                                          {11, 56, true, 8, 32, 48},
                                          {12, 56, true, 0, 0, 8},
                                          {14, 72, false, 0, 0, 8}}};
constexpr Address kObjectBytes = 16;
constexpr Address kTypeInObject = 8;
constexpr Address kSizeInType = 32;
constexpr Address kMembersInType = 240;
constexpr Address kInstructionInFrame = 56;  // In 3.11.
constexpr Address kOwnerInFrame = 70;        // In 3.12, whose own entry frames have code too.
constexpr char kOwnedByInterpreter = 3;
constexpr Address kReferenceTags = 3;

class Interpreter {
 public:
  Interpreter() {
    const auto version = find<const char*()>("Py_GetVersion");
    if (version == nullptr || code_type_ == 0) return;
    const std::string_view text = version();
    // Builds without the lock, or that trace references, have a longer head on each object.
    const auto plain_type = reinterpret_cast<Address>(dlsym(RTLD_DEFAULT, "PyBaseObject_Type"));
    if (!text.starts_with("3.") || read_at(plain_type + kSizeInType) != kObjectBytes) return;
    minor_ = std::strtol(text.data() + 2, nullptr, 10);
    const auto* layout = std::ranges::lower_bound(kLayouts, minor_, {}, &Layout::last_minor);
    if (minor_ < kFirstMinor || layout == kLayouts.end()) return;
    name_in_code_ = offset_in_code("co_name");
    file_in_code_ = offset_in_code("co_filename");
    if (name_in_code_ != 0 && file_in_code_ != 0) layout_ = layout;
  }

  [[nodiscard]] bool known() const { return layout_ != nullptr; }
  [[nodiscard]] long minor_version() const { return minor_; }

  // `visit` gets the texts of each frame's function and file, and its line.
  void each_frame(std::size_t count, auto visit) const {
    const Address thread = known() && running_() != 0 ? thread_() : 0;
    if (thread == 0) return;
    Address frame = read_at(thread + layout_->frame_in_thread);
    if (layout_->through_c_frame) frame = read_at(frame + layout_->frame_in_c_frame);
    for (; frame != 0 && count > 0; frame = read_at(frame + layout_->caller_in_frame)) {
      const Address code = read_at(frame + layout_->code_in_frame) & ~kReferenceTags;
      if (code == 0 || read_at(code + kTypeInObject) != code_type_) continue;
      // The interpreter has frames of its own between the program's.
      if (minor_ == 12 && read_at<char>(frame + kOwnerInFrame) == kOwnedByInterpreter) continue;
      const int line = line_of(frame, code);
      if (line <= 0) continue;
      visit(read_at(code + name_in_code_), read_at(code + file_in_code_), line);
      --count;
    }
  }

  // Its last `most` characters.
  void each_character(Address text, long most, auto visit) const {
    const long length = length_(text);
    for (long i = std::max(length - most, 0L); i < length; ++i) visit(character_(text, i));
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
    const auto* member = read_at<const Member*>(code_type_ + kMembersInType);
    while (member->name != nullptr && member->name != name) ++member;
    return member->offset;
  }

  [[nodiscard]] int line_of(Address frame, Address code) const {
    if (minor_ != 11) return minor_ < 11 ? line_of_object_(frame) : line_of_frame_(frame);
    const Address instructions = code + read_at(code_type_ + kSizeInType);
    return line_at_(code, static_cast<int>(read_at(frame + kInstructionInFrame) - instructions));
  }

  // These only read.
  int (*running_)() = find<int()>("Py_IsInitialized");
  Address (*thread_)() = find<Address()>("PyGILState_GetThisThreadState");
  int (*line_of_object_)(Address) = find<int(Address)>("PyFrame_GetLineNumber");
  int (*line_of_frame_)(Address) = find<int(Address)>("PyUnstable_InterpreterFrame_GetLine");
  int (*line_at_)(Address, int) = find<int(Address, int)>("PyCode_Addr2Line");
  long (*length_)(Address) = find<long(Address)>("PyUnicode_GetLength");
  char32_t (*character_)(Address, long) = find<char32_t(Address, long)>("PyUnicode_ReadChar");
  Address code_type_ = reinterpret_cast<Address>(dlsym(RTLD_DEFAULT, "PyCode_Type"));
  long minor_ = 0;
  Address name_in_code_ = 0;
  Address file_in_code_ = 0;
  const Layout* layout_ = nullptr;
};

// The probe is loaded from inside MPI_Init, when Python is there.
const Interpreter interpreter;  // NOLINT(cert-err58-cpp)

constexpr long kMostCharacters = 255;

// As UTF-8. Python keeps a file name's other bytes as lone surrogates.
void add_text(timeline::Note& note, Address text) {
  std::array<char, 4 * kMostCharacters> bytes{};
  std::size_t size = 0;
  interpreter.each_character(text, kMostCharacters, [&](char32_t point) {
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

}  // namespace

bool python_frames_are_known() { return interpreter.known(); }

long python_minor_version() { return interpreter.minor_version(); }

std::uint64_t python_stack_hash(std::size_t frames) {
  // Code that has been freed leaves its addresses to other code, so the texts' ends count too.
  constexpr long kHashedCharacters = 16;
  std::uint64_t hash = 0;
  interpreter.each_frame(frames, [&](Address function, Address file, int line) {
    for (const Address text : {function, file}) {
      hash = timeline::mixed(hash, text);
      interpreter.each_character(text, kHashedCharacters,
                                 [&](char32_t point) { hash = 131 * hash + point; });
    }
    hash = timeline::mixed(hash, line);
  });
  return hash;
}

void add_python_frames(timeline::Note& site, std::size_t frames) {
  interpreter.each_frame(frames, [&](Address function, Address file, int line) {
    site.fixed(std::uint16_t{0});
    add_text(site, function);
    add_text(site, file);
    site.fixed(std::int32_t{line});
  });
}

}  // namespace lastin::mpi
