// Dates and times of day.
#pragma once

#include <ctime>

namespace lastin {

// In this process's time zone.
inline std::tm local_calendar(std::time_t unix_seconds) {
  std::tm calendar{};
  localtime_r(&unix_seconds, &calendar);
  return calendar;
}

}  // namespace lastin
