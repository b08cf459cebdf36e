/* Stands in for CPython 3.8, which Debian lacks, as far as the probe uses it while a rank is
 * overdue. A call that would harm the real one ends the process. */
#include <mpi.h>
#include <stddef.h>
#include <unistd.h>

struct Member {
  const char* name;
  int type;
  size_t offset;
  int flags;
  const char* description;
};
static const struct Member members[] = {{"co_name", 0, 112},
                                        {"co_filename", 0, 104},
                                        {"co_firstlineno", 0, 40},
                                        {"co_lnotab", 0, 120},
                                        {NULL}};
const void* PyCode_Type[32] = {[30] = members};
size_t PyBaseObject_Type[8] = {[4] = 16};
volatile struct {
  char earlier[600];
  int finishing;
} _PyRuntime;

static int (*volatile pending)(void*);

const char* Py_GetVersion(void) { return "3.8.18"; }
int Py_IsInitialized(void) { return 1; }
void* PyGILState_GetThisThreadState(void) { return NULL; }
void* PyInterpreterState_Main(void) { return NULL; }
void _PyEval_SignalReceived(void* not_an_interpreter) { _exit(8); }
int Py_AddPendingCall(int (*call)(void*), void* argument) {
  if (_PyRuntime.finishing) _exit(9);
  pending = call;
  return 0;
}

static void work(double seconds) {
  for (const double end = MPI_Wtime() + seconds; MPI_Wtime() < end;) continue;
}

int main(int argc, char** argv) {
  MPI_Init(&argc, &argv);
  for (int looks = 0; !pending; work(0.01)) {
    if (++looks == 3000) return 7;
  }
  work(0.1); /* In a function of C. */
  _PyRuntime.finishing = 1;
  pending(NULL);
  work(0.3); /* In an atexit handler. */
  MPI_Barrier(MPI_COMM_WORLD);
  return MPI_Finalize();
}
