// One generated job, which is read both calm and after a fault.
#pragma once

#include "less_evidence/answers.h"
#include "less_evidence/generated_job.h"
#include "less_evidence/memory_store.h"

namespace lastin::less_evidence {

enum class Fault : std::uint8_t {
  // These lose nothing.
  prefix,       // The run is live.
  undelivered,  // It has ended, and the rest of some logs awaits `lastin recover`.
  killed,       // It was killed, and each log broke off at its own time.
  outage,       // Two of five collectors are down.
  // These may.
  terminated,   // The ranks got SIGTERM, and the logs were closed.
  full_buffer,  // Generations were dropped on their way to the collectors.
  restart,      // An agent was killed.
  silent_peer,  // One was cut off for some seconds,
  pause         // or paused, so that a dense job's rings came round.
};
inline constexpr std::array<std::string_view, 9> kFaultNames{
    "prefix",      "undelivered", "killed",      "outage", "terminated",
    "full-buffer", "restart",     "silent-peer", "pause"};

// `steps` are their numbers and times. `cache`: once all is delivered, a reader that saw the fault
// answers as one that did not. `losses`: a restart costs no generation and no step.
enum class Answer : std::uint8_t { generations, steps, causes, top, profile, cache, losses };
inline constexpr std::array<std::string_view, 7> kAnswerNames{
    "generations", "steps", "causes", "top", "profile", "cache", "losses"};

class Trial {
 public:
  struct Outcome {
    std::uint64_t compared = 0;  // Steps, generations or rows.
    std::vector<std::string> breaches;
  };

  // Readers' caches must be in a folder of this process's own.
  explicit Trial(std::uint64_t seed);

  std::map<Answer, Outcome> run(Fault fault);

 private:
  struct CalmAnswer {
    Question question;
    query::Source source;
    Shown shown;
  };

  [[nodiscard]] MemoryStore after(Fault fault) const;
  void compare(Fault fault, const CalmAnswer& calm, Reader& reader,
               std::map<Answer, Outcome>& outcomes) const;
  void compare_cached(const CalmAnswer& calm, Outcome& outcome) const;

  std::uint64_t seed_;
  GeneratedJob job_;
  MemoryStore store_;
  std::unique_ptr<Reader> reader_;
  std::vector<CalmAnswer> calm_;
};

}  // namespace lastin::less_evidence
