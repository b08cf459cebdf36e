#include "job/launch/progress_line.h"

#include <fmt/format.h>
#include <unistd.h>

#include <cstdio>

namespace lastin {
namespace {

constexpr const char* kWipe = "\r\033[K";
constexpr std::chrono::milliseconds kPeriod{200};

}  // namespace

ProgressLine::ProgressLine(std::string unit, std::uint64_t total)
    : unit_(std::move(unit)), total_(total), terminal_(isatty(STDERR_FILENO) != 0) {}

ProgressLine::~ProgressLine() {
  if (drawn_ != began_) std::fputs(kWipe, stderr);
}

void ProgressLine::update(std::uint64_t done) {
  if (!terminal_ || Clock::now() - drawn_ < kPeriod) return;
  drawn_ = Clock::now();
  const double share = static_cast<double>(done) / static_cast<double>(total_);
  std::string line =
      fmt::format("{}{} {} of {} ({:.0f}%)", kWipe, unit_, done, total_, 100 * share);
  if (done > 0) {
    const std::chrono::duration<double> spent = drawn_ - began_;
    line += fmt::format(", about {:.0f} s left", spent.count() * (1 - share) / share);
  }
  std::fputs(line.c_str(), stderr);
}

}  // namespace lastin
