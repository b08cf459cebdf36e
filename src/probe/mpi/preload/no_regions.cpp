// What programs link for their region calls. The preloaded library replaces these.
#include <cstddef>

#include "lastin/regions.h"

#pragma GCC visibility push(default)
extern "C" {
void lastin_region_begin(const char* /*name*/) {}
void lastin_region_end() {}
void lastin_region_begin_(const char* /*name*/, std::size_t /*length*/) {}
void lastin_region_end_() {}
void lastin_step(long /*n*/) {}
void lastin_step_(const int* /*n*/) {}
}
#pragma GCC visibility pop
