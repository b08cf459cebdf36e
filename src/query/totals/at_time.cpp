#include "query/totals/at_time.h"

#include <fmt/chrono.h>
#include <fmt/format.h>

#include <ctime>
#include <map>
#include <regex>

#include "clock/calendar.h"
#include "query/read/set_up.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/totals/windows.h"

namespace lastin::query {

Nanos parse_time_in_run(std::string_view text, const Source& source) {
  static const std::regex offset(R"(\+(\d{1,6}(?:\.\d{1,9})?)(ms|s|m|h))");
  static const std::regex clock(
      R"((?:(20\d\d)-(0[1-9]|1[0-2])-(0[1-9]|[12]\d|3[01])[T ])?([01]?\d|2[0-3]):([0-5]\d))"
      R"((?::([0-5]\d(?:\.\d{1,9})?))?(Z?))");
  static const std::map<std::string, Nanos> units{
      {"ms", kMilli}, {"s", kSecond}, {"m", 60 * kSecond}, {"h", 3'600 * kSecond}};
  const auto times = [](const std::string& number, Nanos unit_ns) {
    return static_cast<Nanos>(std::stod(number) * static_cast<double>(unit_ns));
  };
  const std::string whole(text.substr(0, 64));
  std::smatch parts;
  if (std::regex_match(whole, parts, offset)) return times(parts[1], units.at(parts[2]));
  if (!std::regex_match(whole, parts, clock)) {
    throw BadInput(fmt::format(
        "the time is '{}'; give one such as 14:30, 2027-01-06T14:30:05, or +90m from the start",
        whole));
  }
  const std::optional<Nanos> launch_to_start_ns = set_up_ns(*source.reader, *source.run);
  if (!launch_to_start_ns) {
    throw BadInput(
        "the store does not say when this run's set-up ended, so it has no times of day; give a "
        "time since its first step, such as +90m");
  }
  const std::int64_t started_unix_ns = source.run->started_unix_ns;
  const std::time_t started = started_unix_ns / kSecond;
  // One zone for the whole run, even if summer time ends during it.
  const std::time_t zone_s = parts[7].length() > 0 ? 0 : local_calendar(started).tm_gmtoff;
  std::tm day = fmt::gmtime(started + zone_s);
  if (parts[1].matched) {
    day.tm_year = std::stoi(parts[1]) - 1900;
    day.tm_mon = std::stoi(parts[2]) - 1;
    day.tm_mday = std::stoi(parts[3]);
    if (!(std::chrono::year(day.tm_year + 1900) / (day.tm_mon + 1) / day.tm_mday).ok())
      throw BadInput(fmt::format("the time is '{}', and that month has no such day", whole));
  }
  const auto since_launch_ns = [&](int days_later) {
    std::tm minute{.tm_min = std::stoi(parts[5]),
                   .tm_hour = std::stoi(parts[4]),
                   .tm_mday = day.tm_mday + days_later,
                   .tm_mon = day.tm_mon,
                   .tm_year = day.tm_year};
    return (timegm(&minute) - zone_s) * kSecond - started_unix_ns +
           (parts[6].matched ? times(parts[6], kSecond) : 0);
  };
  // The minute or second in which the run began is today's.
  Nanos time_ns = since_launch_ns(0);
  if (time_ns <= -(parts[6].matched ? kSecond : 60 * kSecond)) {
    if (parts[1].matched) throw BadInput(fmt::format("{} is before the run began", whole));
    time_ns = since_launch_ns(1);
  }
  return std::max<Nanos>(time_ns - *launch_to_start_ns, 0);
}

Generation generation_at(const Source& source, Nanos time_ns) {
  const Window window = resolve(source, {});
  const std::optional<Record> found = first_saved_after(source, window.settled, time_ns);
  if (!found && !window.doubt.empty()) throw Unsure(window.doubt);
  if (found && found->triggered_ns - found->duration_ns <= time_ns) return found->generation;
  Span dropped{window.settled.from, found ? found->generation : window.settled.end};
  const std::optional<Record> before = nearest_saved(source, dropped, Direction::back);
  if (before) dropped.from = before->generation + 1;
  if (found && !before && dropped.empty() && source.run->mpi) {
    throw BadInput(fmt::format("that is {} into the run, and the saved records of {} begin at {}",
                               time_text(time_ns), source.barrier(),
                               time_text(found->triggered_ns - found->duration_ns)));
  }
  if (found && dropped.size() <= 1) return dropped.from;
  if (found) {
    throw BadInput(
        fmt::format("that is {} into the run, among generations {} to {} of {}, which were dropped",
                    time_text(time_ns), raw(dropped.from), raw(dropped.last()), source.barrier()));
  }
  throw BadInput(fmt::format("that is {} into the run, and the saved records of {} end at {}{}",
                             time_text(time_ns), source.barrier(),
                             time_text(before ? before->triggered_ns : 0),
                             dropped.empty() ? "" : "; the later ones were dropped"));
}

}  // namespace lastin::query
