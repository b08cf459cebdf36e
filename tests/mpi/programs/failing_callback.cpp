// A delete callback on the world returns an error, through the old C++ bindings.
#include <mpi.h>

static int fail(MPI::Comm& /*comm*/, int /*key*/, void* /*value*/, void* /*state*/) {
  return MPI_ERR_OTHER;
}

int main() {
  MPI::Init();
  MPI::COMM_WORLD.Set_attr(MPI::Comm::Create_keyval(MPI::Comm::NULL_COPY_FN, fail, nullptr),
                           nullptr);
  MPI::COMM_WORLD.Barrier();
  return MPI_Finalize();
}
