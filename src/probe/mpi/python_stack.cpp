#include "probe/mpi/python_stack.h"

#include <dlfcn.h>

#include "probe/mpi/process.h"

namespace lastin::mpi {
namespace {

struct Object;

template <class Signature>
Signature* find(const char* name) {
  return reinterpret_cast<Signature*>(dlsym(RTLD_DEFAULT, name));
}

struct Python {
  int (*running)() = find<int()>("Py_IsInitialized");
  void* (*thread)() = find<void*()>("PyGILState_GetThisThreadState");
  int (*lock)() = find<int()>("PyGILState_Ensure");
  void (*unlock)(int) = find<void(int)>("PyGILState_Release");
  Object* (*frame)(void*) = find<Object*(void*)>("PyThreadState_GetFrame");
  Object* (*caller)(Object*) = find<Object*(Object*)>("PyFrame_GetBack");
  Object* (*code)(Object*) = find<Object*(Object*)>("PyFrame_GetCode");
  int (*line)(Object*) = find<int(Object*)>("PyFrame_GetLineNumber");
  Object* (*attribute)(Object*,
                       const char*) = find<Object*(Object*, const char*)>("PyObject_GetAttrString");
  Object* (*encode)(Object*) = find<Object*(Object*)>("PyUnicode_EncodeFSDefault");
  const char* (*bytes)(Object*) = find<const char*(Object*)>("PyBytes_AsString");
  void (*clear_error)() = find<void()>("PyErr_Clear");
  void (*keep)(Object*) = find<void(Object*)>("Py_IncRef");
  void (*release)(Object*) = find<void(Object*)>("Py_DecRef");
  int (*call_soon)(int (*)(void*), void*) = find<int(int (*)(void*), void*)>("Py_AddPendingCall");
  void* (*interpreter)() = find<void*()>("PyInterpreterState_Main");
  // Before 3.13, a main thread that is busy notices such a call only if it is told of a signal.
  void (*note_signal)(void*) = find<void(void*)>("_PyEval_SignalReceived");

  // `visit` gets each frame's code and line.
  void each_frame(std::size_t count, auto visit) const {
    if (caller == nullptr || running() == 0 || thread() == nullptr) return;
    const int state = lock();
    Object* current = frame(thread());
    for (; current != nullptr && count > 0; --count) {
      Object* function = code(current);
      visit(function, line(current));
      release(function);
      Object* const next = caller(current);
      release(current);
      current = next;
    }
    release(current);
    unlock(state);
  }

  void add_text(timeline::Note& note, Object* owner, const char* name) const {
    Object* value = attribute(owner, name);
    Object* encoded = value != nullptr ? encode(value) : nullptr;
    if (encoded == nullptr) clear_error();
    note.text(encoded != nullptr ? bytes(encoded) : "unknown");
    release(encoded);
    release(value);
  }
};

// The probe is loaded from inside MPI_Init, when Python is there.
const Python python;  // NOLINT(cert-err58-cpp)

// So many fit in a note, however long their names.
constexpr std::size_t kSampledFrames = 7;

struct SampleRequest {
  std::atomic<bool> pending = false;
  timeline::Sample::Header header{};
  const watch::Progress* progress = nullptr;
  std::uint32_t serial = 0;
};
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
constinit SampleRequest sample_request;

int take_python_sample(void* /*unused*/) {
  if (process.recording && sample_request.progress->serial == sample_request.serial) {
    timeline::Note frames;
    add_python_frames(frames, kSampledFrames);
    process.segment->watched.samples.add([&](timeline::Sample& sample) {
      sample.header = sample_request.header;
      sample.header.size = static_cast<std::uint32_t>(frames.view().size());
      std::ranges::copy(frames.view(), sample.bytes.begin());
    });
  }
  sample_request.pending = false;
  return 0;
}

}  // namespace

bool python_is_loaded() { return python.caller != nullptr; }

std::uint64_t python_stack_hash(std::size_t frames) {
  std::uint64_t hash = 0;
  python.each_frame(frames, [&](Object* code, int line) {
    hash = timeline::mixed(timeline::mixed(hash, reinterpret_cast<std::uintptr_t>(code)), line);
  });
  return hash;
}

void add_python_frames(timeline::Note& site, std::size_t frames) {
  python.each_frame(frames, [&](Object* code, int line) {
    python.keep(code);  // So that no other code gets its address.
    site.fixed(std::uint16_t{0});
    python.add_text(site, code, "co_name");
    python.add_text(site, code, "co_filename");
    site.fixed(std::int32_t{line});
  });
}

void ask_python_for_sample(const timeline::Sample::Header& header,
                           const watch::Progress& progress) {
  if (python.caller == nullptr || python.running() == 0 || sample_request.pending.exchange(true))
    return;
  sample_request.header = header;
  sample_request.progress = &progress;
  sample_request.serial = progress.serial;
  if (python.call_soon(take_python_sample, nullptr) != 0) sample_request.pending = false;
}

void prompt_python() {
  if (sample_request.pending && python.note_signal != nullptr && python.running() != 0) {
    python.note_signal(python.interpreter());
  }
}

}  // namespace lastin::mpi
