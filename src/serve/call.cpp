#include "serve/call.h"

#include <fmt/format.h>

namespace lastin::serve {

std::optional<std::string> Call::text(std::string_view name) const {
  const auto found = request.query.find(name);
  return found == request.query.end() ? std::nullopt : std::optional(found->second);
}

std::optional<std::uint64_t> Call::number(std::string_view name) const {
  const auto digits = text(name);
  return digits ? std::optional(raw(query::parse_generation(*digits, name))) : std::nullopt;
}

bool Call::flag(std::string_view name) const {
  const std::string value = text(name).value_or("false");
  if (value == "true" || value == "True" || value == "1") return true;
  if (value == "false" || value == "False" || value == "0") return false;
  throw BadInput(fmt::format("{} must be true or false", name));
}

query::Range Call::range() const {
  query::Range range;
  if (const auto from = number("from")) range.from = Generation{*from};
  if (const auto to = number("to")) range.to = Generation{*to};
  return range;
}

std::uint64_t Call::limit() const {
  const std::uint64_t rows = number("limit").value_or(10);
  query::check_limit(rows, kMaxRows, "the limit");
  return rows;
}

std::string Call::run() const { return text("run").value_or(request.path.at(2)); }

std::string Call::barrier() const { return text("barrier").value_or(request.path.at(4)); }

Sources::Opened Call::opened() const { return sources.open(run(), barrier(), text("component")); }

query::OpenJob Call::job_opener() const {
  return [this](const std::string& job) {
    const std::string name = request.path.size() > 4 ? barrier() : "";
    return text("component") ? sources.open(job, name, text("component")).source
                             : query::open_job_barrier(sources.reader(), job, name);
  };
}

std::optional<query::Experiment> Call::experiment() const {
  return query::open_experiment(sources.reader(), run(), job_opener());
}

Generation Call::generation() const {
  return query::parse_generation(request.path.at(6), "the generation");
}

}  // namespace lastin::serve
