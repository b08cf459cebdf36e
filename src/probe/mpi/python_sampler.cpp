#include "probe/mpi/python_sampler.h"

#include <dlfcn.h>

#include "probe/mpi/process.h"
#include "probe/mpi/python_frames.h"
#include "timeline/thread_peek.h"

namespace lastin::mpi {
namespace {

template <class Signature>
Signature* find(const char* name) {
  return reinterpret_cast<Signature*>(dlsym(RTLD_DEFAULT, name));
}

struct Python {
  int (*running)() = find<int()>("Py_IsInitialized");
  int (*call_soon)(int (*)(void*), void*) = find<int(int (*)(void*), void*)>("Py_AddPendingCall");
  void* (*interpreter)() = find<void*()>("PyInterpreterState_Main");
  // These two are private, and differ by version.
  void (*note_signal)(void*) = find<void(void*)>("_PyEval_SignalReceived");
  const char* runtime = find<const char>("_PyRuntime");

  // Only in these does a busy main thread need to be told of a signal to notice a call, and only
  // in these does that function take the interpreter.
  [[nodiscard]] bool needs_prompt() const {
    return python_minor_version() >= 9 && python_minor_version() <= 12 && note_signal != nullptr;
  }

  // Ahead of its atexit handlers, 3.8 begins to refuse calls by raising an error, without its lock.
  [[nodiscard]] bool takes_calls() const {
    constexpr std::size_t kFinishingInRuntime = 600;  // ceval.pending.finishing
    if (running() == 0) return false;
    if (python_minor_version() != 8) return true;
    return runtime != nullptr &&
           *reinterpret_cast<const volatile int*>(runtime + kFinishingInRuntime) == 0;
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
  timeline::Note frames;
};
// NOLINTNEXTLINE(cppcoreguidelines-avoid-non-const-global-variables)
constinit SampleRequest sample_request;

void add_sample(const timeline::Sample::Header& header, const timeline::Note& frames) {
  process.segment->watched.samples.add([&](timeline::Sample& sample) {
    sample.header = header;
    sample.header.size = static_cast<std::uint32_t>(frames.view().size());
    std::ranges::copy(frames.view(), sample.bytes.begin());
  });
}

int take_python_sample(void* /*unused*/) {
  if (process.recording && sample_request.progress->serial == sample_request.serial) {
    timeline::Note& frames = sample_request.frames;
    frames.clear();
    add_python_frames(frames, kSampledFrames);
    add_sample(sample_request.header, frames);
  }
  sample_request.pending = false;
  return 0;
}

}  // namespace

void ask_python_for_sample(const timeline::Sample::Header& header,
                           const watch::Progress& progress) {
  if (!python_frames_are_known() || !python.takes_calls() || sample_request.pending.exchange(true))
    return;
  sample_request.header = header;
  sample_request.progress = &progress;
  sample_request.serial = progress.serial;
  if (python.call_soon(take_python_sample, nullptr) != 0) sample_request.pending = false;
}

void sample_blocked_python(const timeline::Sample::Header& header, std::uint64_t cpu_ns) {
  timeline::Note frames;
  add_main_threads_python_frames(frames, kSampledFrames);
  if (!frames.view().empty() && timeline::cpu_ns_of(getpid()) == cpu_ns) add_sample(header, frames);
}

void prompt_python() {
  if (sample_request.pending && python.needs_prompt() && python.running() != 0) {
    python.note_signal(python.interpreter());
  }
}

}  // namespace lastin::mpi
