// Turns a linker's symbol into the name that its author would use.
#pragma once

#include <string>

namespace lastin::agent {

// "ns::Solver::step(int) [clone .isra.0]", mangled, becomes "Solver::step". A Fortran procedure of
// GCC, Intel, Flang or Cray becomes "module::procedure", or only "step2d_tile" in step2d_mod.
std::string plain_function_name(const char* symbol);

}  // namespace lastin::agent
