#include "query/list.h"

#include "query/escape.h"
#include "query/lines.h"
#include "query/output.h"
#include "query/sweep.h"
#include "query/words.h"

namespace lastin::query {
namespace {

template <class Format>
void stream(const Source& source, const ListOptions& options, const Format& format,
            std::string_view heading, const Write& write) {
  const Window window = resolve(source, options.range);
  Progress progress = window.progress;
  const auto too_far = [&](Span span) {
    return span.within({progress.end + progress.pending, span.end}).size() > kMaxPendingListed;
  };
  if (!options.follow && too_far(window.all)) {
    throw BadInput(fmt::format(
        "the range reaches over {} generations past the last one known; leave its end out",
        kMaxPendingListed));
  }

  Output out(write);
  const auto unsaved = [&](Span span, State state, const std::string& reason) {
    // Steps that are numbered by date or in seconds skip millions.
    constexpr std::uint64_t kMostSkippedListed = 1'000;
    if (reason == kNotMarked && span.size() > kMostSkippedListed) {
      return format.unsaved(out.buffer(), span.from, state,
                            fmt::format("{}, nor any step up to {}", reason, raw(span.last())));
    }
    for (Generation g = span.from; g < span.end; ++g)
      format.unsaved(out.buffer(), g, state, reason);
  };
  const Sweep sweep{
      .level = kEntriesOnly,
      .detail = options.chains ? Detail::with_chains : Detail::without_chains,
      .saved = [&](const Record& record) { format.saved(out.buffer(), record); },
      .dropped = [&](Span span, const auto& reason) { unsaved(span, State::dropped, reason); }};

  append(out.buffer(), heading);
  Span left{window.all.from, options.range.to ? window.all.end : Generation{UINT64_MAX}};
  // Only wait_for() knows whether a log that is not closed may still grow.
  if (options.follow) progress.over = progress.closed;
  while (true) {
    sweep.run(source, left.within({left.from, progress.end}));
    left.from = std::max(left.from, progress.end);
    out.flush();
    if (left.empty()) return;
    if (!options.follow || progress.over) break;
    progress = source.reader->wait_for(source.log, left.from, kSecond);
  }

  const std::string reason = progress.pending_reason();
  if (!options.range.to || too_far(left)) left.end = progress.end + progress.pending;
  unsaved(left, State::pending, reason);
  out.flush();
}

}  // namespace

void list(const Source& source, const ListOptions& options, const Write& write) {
  const Detail detail = options.chains ? Detail::with_chains : Detail::without_chains;
  switch (options.format) {
    case ListFormat::text:
      return stream(source, options, GenerationText(detail, node_word(*source.run)),
                    GenerationText::kHeading, write);
    case ListFormat::json:
      return stream(source, options, GenerationJson(source, detail), "", write);
    case ListFormat::csv:
      return stream(source, options, GenerationCsv(source), GenerationCsv::kHeading, write);
  }
}

}  // namespace lastin::query
