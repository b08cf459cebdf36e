// One request to the API, read as the arguments of a query. Bad values throw BadInput.
#pragma once

#include <optional>
#include <string>

#include "query/commands/experiment/experiment.h"
#include "serve/message.h"
#include "serve/sources.h"

namespace lastin::serve {

// Fewer than a command allows, because a dozen such answers may be in memory at once.
inline constexpr std::uint64_t kMaxRows = 1000;

// The path is /api/runs/RUN/barriers/BARRIER/generations/G, or a part of that.
struct Call {
  Sources& sources;
  const Request& request;

  [[nodiscard]] std::optional<std::string> text(std::string_view name) const;
  [[nodiscard]] std::optional<std::uint64_t> number(std::string_view name) const;
  [[nodiscard]] bool flag(std::string_view name) const;
  [[nodiscard]] query::Range range() const;
  [[nodiscard]] std::uint64_t limit() const;

  // Clients drop "." and ".." from a path, so these two may be given as parameters instead.
  [[nodiscard]] std::string run() const;
  [[nodiscard]] std::string barrier() const;

  [[nodiscard]] Sources::Opened opened() const;
  [[nodiscard]] query::Source source() const { return opened().source; }
  // Opens the same of another run, or its main barrier if none is named.
  [[nodiscard]] query::OpenJob job_opener() const;
  // Nothing unless the run is a pattern.
  [[nodiscard]] std::optional<query::Experiment> experiment() const;
  [[nodiscard]] Generation generation() const;
};

}  // namespace lastin::serve
