// What a stretch of work is called, from the stacks of the calls at its two ends.
//
// All that ran lies between two lines of the function in which those stacks part. So the name leads
// with that function and those lines, and then says what they called:
//
//   main3d:280-295 (step2d to step3d_uv_tile > mp_exchange3d)
//   loop around main:23 > solver:12                             if both ends are one call
//   main:23 > solver:14-12 (sum to sum)                         if it goes back, in either's loop
//
// A library may call MPI from far down. What ran between two calls into it is named by those.
//
// A name takes in only the inner frames, and so is the same on all ranks and in every run. Where
// several calls or ops would share one, the first to run keeps it, and the others add outer frames.
#pragma once

#include <span>

#include "base/label.h"
#include "timeline/segment_reader.h"

namespace lastin::agent {

struct SiteName {
  struct Frame {
    timeline::SourcePlace place;
    std::uint64_t offset = 0;    // Tells calls apart where there are no lines.
    std::uint64_t function = 0;  // The hash of its name.
  };

  std::uint64_t identity = 0;  // The same on every rank that runs this code.
  std::string call;
  std::string region;
  std::vector<Frame> frames;   // The inner ones, innermost first,
  std::vector<Frame> callers;  // and the rest.
  Label path;                  // What path_label() gives.
  // For a call that a library made: the library's entry point, and the program's frames that led
  // there. Empty unless those have lines.
  std::vector<Frame> outer;
  bool deep = false;  // `frames` end before `outer` reaches the program.
  // The source of code without lines, in a program other than rank 0's, which may have the same
  // names.
  std::string program;
  std::uint64_t short_identity = 0;  // Of all but `callers`. Namesakes have the same.
  bool in_team = false;              // It is made in one of OpenMP's parallel regions.
  bool merged = false;  // Its outermost callers are not known, so it may stand for several calls.
};

// "file:line", or empty if it has none.
std::string source_of(const timeline::SourcePlace& place);

// `from` is null for a thread's first stretch.
Label work_label(const SiteName* from, const SiteName& to);
// For one whose work_label() another has already.
Label namesakes_work_label(const SiteName* from, const SiteName& to);
Label region_label(const SiteName& begin);
// "MPI_Allreduce in step:80 > global_sum:12"
Label call_label(const SiteName& site);
// "main:7 > step:80 > global_sum:12 > MPI_Allreduce", which tells any two sites apart. Before that
// come the callers in which it differs from its earlier namesakes, as in "run:31 > .. > ".
Label path_label(const SiteName& site, std::span<const SiteName* const> namesakes = {});

}  // namespace lastin::agent
