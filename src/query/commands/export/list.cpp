#include "query/commands/export/list.h"

#include "query/commands/export/lines.h"
#include "query/read/escape.h"
#include "query/read/output.h"
#include "query/read/sweep.h"
#include "query/read/words.h"
#include "query/steps/recorded_steps.h"
#include "steps/step_cutter.h"

namespace lastin::query {
namespace {

bool too_far(Span span, const Progress& progress) {
  return span.within({progress.end + progress.pending, span.end}).size() > kMaxPendingListed;
}

Progress progress_of_last(const Source& source) {
  const std::optional<Source> later = continuation_of(source);
  return later ? progress_of_last(*later) : source.progress();
}

template <class Format>
void stream(Source source, const ListOptions& options, const Format& format,
            std::string_view heading, const Write& write) {
  const Window window = resolve(source, options.range);
  Progress progress = window.progress;
  if (!options.follow && too_far(window.all, progress) &&
      too_far(window.all, progress_of_last(source))) {
    throw BadInput(fmt::format(
        "the range reaches over {} generations past the last one known; leave its end out",
        kMaxPendingListed));
  }

  Output out(write);
  const auto unsaved = [&](Span span, State state, const Reason& reason) {
    // Steps that are numbered by date or in seconds skip millions.
    constexpr std::uint64_t kMostSkippedListed = 1'000;
    if ((reason.text == kSkippedNumber || reason.text == kNotMarked) &&
        span.size() > kMostSkippedListed) {
      return format.unsaved(out.buffer(), span.from, state,
                            Reason(reason.code, fmt::format("{}, nor any step up to {}",
                                                            reason.text, raw(span.last()))));
    }
    for (Generation g = span.from; g < span.end; ++g)
      format.unsaved(out.buffer(), g, state, reason);
  };
  const Sweep sweep{.level = kEntriesOnly,
                    .detail = options.chains ? Detail::with_chains : Detail::without_chains,
                    .saved = [&](const Record& record) { format.saved(out.buffer(), record); },
                    .dropped =
                        [&](Span span, const auto& reason) {
                          unsaved(span, State::dropped, Reason::of_drop(reason));
                        }};

  append(out.buffer(), heading);
  Span left{window.all.from, options.range.to ? window.all.end : Generation{UINT64_MAX}};
  const auto list_settled = [&] {
    sweep.run(source, left.within({left.from, progress.end}));
    left.from = std::max(left.from, progress.end);
    out.flush();
  };
  // Only wait_for() knows whether a log that is not closed may still grow.
  bool over = !options.follow || progress.closed;
  while (true) {
    const bool idle = left.from >= progress.end;
    list_settled();
    if (left.empty()) return;
    if (auto later = over || idle ? continuation_of(source) : std::nullopt) {
      // The steps before it may have been saved since.
      progress = source.progress();
      list_settled();
      const Span between = left.within({left.from, later->log.info.first});
      if (between.empty() || (over && !too_far(between, progress))) {
        if (!between.empty()) unsaved(between, State::pending, progress.pending_reason());
        source = std::move(*later);
        left.from = std::max(left.from, source.log.info.first);
        progress = source.progress();
        over = !options.follow || progress.closed;
        continue;
      }
    }
    if (over) break;
    progress = source.wait_for(left.from, kSecond);
    over = progress.over;
  }

  const Reason reason = progress.pending_reason();
  if (!options.range.to || too_far(left, progress)) left.end = progress.end + progress.pending;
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
