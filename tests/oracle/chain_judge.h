// Holds a record's chains and cause against what truly ran.
#pragma once

#include <string>
#include <vector>

#include "oracle/history.h"
#include "record/record.h"

namespace lastin::oracle {

// What is wrong with a record, a sentence each.
using Complaints = std::vector<std::string>;

class ChainJudge {
 public:
  // `transit_ns` bounds the way of a message, unless datagrams get lost or nodes pause.
  ChainJudge(const Workload& workload, const History& history, std::optional<Nanos> transit_ns)
      : workload_(workload), history_(history), transit_ns_(transit_ns) {}

  void judge(std::uint32_t barrier, const Record& record, std::span<const Record> earlier,
             Complaints& complaints) const;

 private:
  // These return what is wrong, or an empty string.
  [[nodiscard]] std::string judge_chain(std::uint32_t barrier, const Record& record,
                                        const Chain& chain, std::span<const Record> earlier) const;
  [[nodiscard]] std::string judge_release(const Link& link, const Run& run, const Run& next) const;
  [[nodiscard]] std::string judge_end(std::uint32_t barrier, const Chain& chain,
                                      const Run& run) const;
  [[nodiscard]] bool holds_the_release(std::span<const Record> records, Generation generation,
                                       const Link& link, const Run& run) const;
  [[nodiscard]] bool truly_waited(std::uint32_t barrier, const Record& record,
                                  std::span<const Record> earlier, const Link& link) const;
  [[nodiscard]] const Run* first_displaced(const Link& link, const Run& queued,
                                           const Run* next) const;
  [[nodiscard]] bool took_a_worker(const Link& link, const Run& queued) const;
  [[nodiscard]] bool waited_for_trigger(const Run& run, std::uint32_t barrier,
                                        std::uint64_t generation) const;
  [[nodiscard]] bool held_back(const Run& sender, const Run& receiver) const;
  // The index of the barrier that the link crosses, if `run` truly waits for that generation.
  [[nodiscard]] std::optional<std::uint32_t> crossed(const Link& link, const Run& run) const;

  const Workload& workload_;
  const History& history_;
  std::optional<Nanos> transit_ns_;
};

}  // namespace lastin::oracle
