#include "query/at_time.h"

#include <fmt/format.h>

#include <ctime>
#include <map>
#include <regex>

#include "query/sweep.h"
#include "query/words.h"

namespace lastin::query {

Nanos parse_time_in_run(std::string_view text, std::int64_t started_unix_ns) {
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
  const bool utc = parts[7].length() > 0;
  const std::time_t started = started_unix_ns / kSecond;
  std::tm day{};
  utc ? gmtime_r(&started, &day) : localtime_r(&started, &day);
  if (parts[1].matched) {
    day.tm_year = std::stoi(parts[1]) - 1900;
    day.tm_mon = std::stoi(parts[2]) - 1;
    day.tm_mday = std::stoi(parts[3]);
  }
  const auto since_start_ns = [&](int days_later) {
    std::tm minute{.tm_min = std::stoi(parts[5]),
                   .tm_hour = std::stoi(parts[4]),
                   .tm_mday = day.tm_mday + days_later,
                   .tm_mon = day.tm_mon,
                   .tm_year = day.tm_year,
                   .tm_isdst = -1};
    return (utc ? timegm(&minute) : std::mktime(&minute)) * kSecond - started_unix_ns +
           (parts[6].matched ? times(parts[6], kSecond) : 0);
  };
  // The minute or second in which the run began is today's.
  const Nanos time_ns = since_start_ns(0);
  if (time_ns > -(parts[6].matched ? kSecond : 60 * kSecond)) return std::max<Nanos>(time_ns, 0);
  if (parts[1].matched) throw BadInput(fmt::format("{} is before the run began", whole));
  return since_start_ns(1);
}

Generation generation_at(const Source& source, Nanos time_ns) {
  const Window window = resolve(source, {});
  std::optional<Generation> found;
  for (Span left = window.settled; !left.empty();) {
    const Generation middle = left.from + left.size() / 2;
    const std::optional<Record> next =
        nearest_saved(source, {middle, left.end}, Direction::forward);
    if (next && next->triggered_ns <= time_ns) {
      left.from = next->generation + 1;
      continue;
    }
    if (next) found = next->generation;
    left.end = middle;
  }
  if (found) return *found;
  if (!window.doubt.empty()) throw Unsure(window.doubt);
  const std::optional<Record> last = nearest_saved(source, window.settled, Direction::back);
  throw BadInput(fmt::format("that is {} into the run, and the saved records of {} end at {}",
                             time_text(time_ns), source.barrier(),
                             time_text(last ? last->triggered_ns : 0)));
}

}  // namespace lastin::query
