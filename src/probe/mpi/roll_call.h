// Finds out whether every rank has lastin loaded, before they meet in collectives that a rank
// without it would never enter, or would take for the program's own.
#pragma once

#include "probe/mpi/rank_tree.h"

namespace lastin::mpi {

// Every rank that has lastin calls this, just after MPI is initialised, and all get the same
// answer. If it is false, one of them has said who is missing, and no communicator was touched.
//
// That takes a folder that all ranks share, or the name service of an mpirun.
bool all_ranks_have_lastin(const RankTree& world);

}  // namespace lastin::mpi
