#include "store/reader/store_channel.h"

namespace lastin {
namespace {

constexpr std::size_t kMostOpenJobs = 4;

// A reader's request is about one run at most.
std::optional<RunId> run_of(const Request& request) {
  if (const auto* list = std::get_if<List>(&request)) return list->run;
  if (const auto* inspect = std::get_if<Inspect>(&request)) return inspect->run;
  if (const auto* some = std::get_if<Summaries>(&request)) return some->log.run;
  if (const auto* read = std::get_if<Read>(&request)) return read->ranges.at(0).log.run;
  const auto* write = std::get_if<Write>(&request);
  if (write == nullptr) return std::nullopt;
  if (!write->runs.empty()) return write->runs[0].info.id;
  return write->parcels.empty() ? std::nullopt : std::optional(write->parcels[0].log.id.run);
}

Outcome inspect_in(const JobFolder& job, Slot slot) try {
  if (std::optional<Reply> status = job.status(slot)) return {slot, std::move(status)};
  const std::optional<Manifest> manifest = job.manifest();
  const bool over = manifest && (manifest->run.note || manifest->run.deleted);
  const std::optional<Footprint> footprint = job.footprint(slot);
  const bool missed = !over && footprint && footprint->life != Footprint::Life::ended;
  return {slot, {}, std::string(missed ? "it gives no sign of life" : kNotRunning)};
} catch (const std::system_error& failure) {
  return {slot, {}, failure.what()};
}

}  // namespace

std::string StoreChannel::name(Slot slot) const {
  return named_ ? named_->disk(slot).string() : disks_.name(slot);
}

bool StoreChannel::busy(Slot slot) const {
  return std::ranges::count(ready_, slot, &Outcome::slot) > 0 || disks_.busy(slot);
}

JobStore* StoreChannel::job_of(const Request& request) {
  std::optional<RunId> run = run_of(request);
  // One that carries nothing only asks for the state of the collector that took the last.
  if (std::holds_alternative<Write>(request)) run = written_ = run ? run : written_;
  if (!run) return nullptr;
  named_ = JobFolder::of(folder_.dir, *run);
  if (!jobs_.contains(*run)) {
    if (!named_->exists()) return named_.reset(), nullptr;
    if (jobs_.size() >= kMostOpenJobs) jobs_.clear();
  }
  return &jobs_.try_emplace(*run, *named_, role_ == Role::deliverer).first->second;
}

Outcome StoreChannel::ask(JobStore& job, Slot slot, const Request& request) const try {
  const auto* write = std::get_if<Write>(&request);
  if (write == nullptr) return {slot, job.query(slot, request, question)};
  if (role_ == Role::reader && !write->parcels.empty()) {
    return {slot, {}, "it has not been given those records"};
  }
  return {slot, job.write(slot, *write)};
} catch (const BadInput&) {
  throw;
} catch (const std::runtime_error& failure) {
  return {slot, {}, failure.what()};
}

void StoreChannel::list(const JobFolder& job, Slot slot, const List& request, Share& share) {
  std::optional<Manifest> manifest = job.manifest();
  Reply reply;
  if (manifest && !manifest->run.note && job.is_deserted()) manifest->run.note = kAbandoned;
  if (manifest) reply.runs.push_back(std::move(manifest->run));
  if (!manifest || request.orphans) {
    reply = JobStore(job).query(slot, request);
    share.is_of_slot = true;
  }
  for (RunFacts& run : reply.runs) share.runs.emplace_back(std::move(run)).info.hosts.clear();
  std::ranges::move(reply.orphans, std::back_inserter(share.orphans));
  if (reply.runs.empty() && share.problem.empty()) share.problem = reply.problem;
}

StoreChannel::Share StoreChannel::share_of_jobs(Slot slot, const Request& request) try {
  const auto* wanted = std::get_if<List>(&request);
  if (wanted != nullptr && !wanted->orphans && listed_ && listed_->first == question)
    return listed_->second;
  Share share;
  std::int64_t newest_ns = 0;
  for (const JobFolder& job : JobFolder::all_in(folder_.dir)) {
    try {
      if (wanted != nullptr) {
        list(job, slot, *wanted, share);
        continue;
      }
      const std::optional<Manifest> manifest = job.manifest();
      if (!manifest || manifest->run.deleted) continue;
      // Collectors are shown for the newest job, and heartbeats for all.
      std::optional<Reply> status = manifest->run.note ? std::nullopt : job.status(slot);
      const std::int64_t started_ns = manifest->run.info.started_unix_ns;
      if (!status) continue;
      if (started_ns > newest_ns) {
        std::swap(status, share.inspection);
        newest_ns = started_ns;
        named_ = job;
      }
      if (status && share.inspection) {
        std::ranges::move(status->heartbeats, std::back_inserter(share.inspection->heartbeats));
      }
    } catch (const std::system_error& failure) {
      share.problem = failure.what();
    }
  }
  if (wanted != nullptr && question != 0 && !share.is_of_slot && share.problem.empty())
    listed_ = {question, share};
  return share;
} catch (const std::system_error& failure) {
  return {.problem = failure.what()};
}

void StoreChannel::send(Slot slot, const Request& request) {
  if (JobStore* job = job_of(request)) {
    const bool inspects = std::holds_alternative<Inspect>(request);
    ready_.push_back(inspects ? inspect_in(named_.value(), slot) : ask(*job, slot, request));
    for (auto& [run, one] : jobs_) {
      if (question == 0 || &one != job) one.close_files();
    }
    return;
  }
  const auto* write = std::get_if<Write>(&request);
  if (role_ == Role::reader && write && !write->parcels.empty() && folder_.may_be_a_copy()) {
    return ready_.push_back({slot, {}, "a reader writes nothing in a copy of a store"});
  }
  const bool about_all = !run_of(request) && write == nullptr;
  shares_[raw(slot)] = about_all ? share_of_jobs(slot, request) : Share{};
  if (folder_.has_disks() || (write != nullptr && run_of(request))) {
    shares_[raw(slot)].deserted = is_query(request) && folder_.is_deserted();
    return disks_.send(slot, request);
  }
  // Disks that were never made have lost nothing.
  ready_.push_back(std::holds_alternative<Inspect>(request)
                       ? Outcome{slot, {}, std::string(kNotRunning)}
                       : Outcome{slot, Reply{disk_state(slot, true, "")}});
}

void StoreChannel::rest() {
  for (auto& [run, job] : jobs_) job.close_files();
  listed_.reset();
}

std::vector<Outcome> StoreChannel::wait(LocalTime deadline) {
  std::ranges::move(disks_.wait(ready_.empty() ? deadline : LocalTime{}),
                    std::back_inserter(ready_));
  for (Outcome& outcome : ready_) {
    Share share = std::exchange(shares_[raw(outcome.slot)], {});
    // Before the disk was read, so that it had the last entries, and after, so that no run is new.
    if (outcome.reply && share.deserted && folder_.is_deserted()) {
      for (RunFacts& run : outcome.reply->runs) run.merge({run.info, kAbandoned});
    }
    if (!outcome.reply && !share.runs.empty()) {
      outcome.reply = {disk_state(outcome.slot, false, ""), std::exchange(outcome.error, "")};
    }
    if (outcome.reply) {
      std::ranges::move(share.runs, std::back_inserter(outcome.reply->runs));
      std::ranges::move(share.orphans, std::back_inserter(outcome.reply->orphans));
      outcome.reply->lacks_job = !share.problem.empty();
      // An inspection's problem would be taken for the collector's own.
      if (outcome.reply->problem.empty() && !outcome.reply->health)
        outcome.reply->problem = share.problem;
    }
    if (!share.inspection) continue;
    if (outcome.reply) {
      std::ranges::move(outcome.reply->heartbeats,
                        std::back_inserter(share.inspection->heartbeats));
    }
    outcome = {outcome.slot, std::move(share.inspection)};
  }
  return std::exchange(ready_, {});
}

}  // namespace lastin
