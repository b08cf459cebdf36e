// The probe's reader of Python's frames, as a library for ctypes.
#include "probe/mpi/python_frames.h"

// `bytes` has room for a note. Returns its size.
extern "C" [[gnu::visibility("default")]] int read_frames(int from_outside, int frames,
                                                          char* bytes) {
  using namespace lastin::mpi;
  lastin::timeline::Note note;
  (from_outside != 0 ? add_main_threads_python_frames : add_python_frames)(note, frames);
  return static_cast<int>(note.view().copy(bytes, note.kMaxBytes));
}
