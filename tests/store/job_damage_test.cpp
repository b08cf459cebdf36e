// Seeded damage to the files of a job that has saved its records.
#include <gtest/gtest.h>
#include <sys/inotify.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <csignal>
#include <fstream>
#include <random>
#include <thread>

#include "os/small_file.h"
#include "store/collector/collector.h"
#include "store/collector/rows.h"
#include "store/log/checksum.h"
#include "store/reader/catalogue.h"
#include "store/reader/job_repair.h"
#include "store/reader/proof_of_end.h"
#include "store/reader/store.h"
#include "store/reader/verify.h"

namespace lastin {
namespace {

namespace fs = std::filesystem;

enum class Harm : std::uint8_t { bit, block, cut, cut_between_commits, emptied, removed };

class EndedJob {
 public:
  static constexpr std::uint64_t kEntries = 24;

  // With `one_lost`, the last collector is killed after a quarter of the entries.
  EndedJob(std::uint64_t seed, int hosts, bool one_lost) : random_(seed) {
    run_.hosts.resize(hosts);
    folder_.make({{run_}, hosts == 2 ? kTwinSlots : 0});
    // The larger ones make files with indexes.
    const std::size_t most_bytes = seed % 2 == 0 ? 400 : 12'000;
    for (Generation first{}; entries_.size() < kEntries; ++first) {
      Entry& entry = entries_.emplace_back(Entry{EntryKind::totals, first});
      entry.bytes.resize(1 + random_() % most_bytes);
      for (char& byte : entry.bytes) byte = static_cast<char>(random_());
    }
    entries_.push_back({EntryKind::closing, Generation{kEntries}});
    for (const Slot slot : all_slots(kReplicas)) {
      record(slot, std::to_string(std::min<int>(raw(slot), hosts - 1)),
             one_lost && slot == Slot{2});
    }
  }
  ~EndedJob() { fs::remove_all(store_.dir); }

  void damage(Slot slot, Harm harm) {
    const fs::path file = folder_.disk(slot);
    std::string bytes = get_file(file);
    const std::size_t at = random_() % bytes.size();
    const std::vector<std::uint64_t>& commits = commits_[raw(slot)];
    if (harm == Harm::bit) bytes[at] = static_cast<char>(bytes[at] ^ 1 << random_() % 8);
    if (harm == Harm::block)
      std::fill_n(&bytes[at], std::min<std::size_t>(512, bytes.size() - at), 0);
    if (harm == Harm::cut) bytes.resize(at);
    if (harm == Harm::cut_between_commits) bytes.resize(commits[at % (commits.size() - 1)]);
    put_file(file, harm == Harm::emptied ? "" : bytes);
    if (harm == Harm::removed) fs::remove(file);
  }

  void cut_after(Slot slot, std::uint64_t entries, bool keeps_header = false) const {
    fs::resize_file(folder_.disk(slot), commits_[raw(slot)].at(entries - 1));
    if (!keeps_header) clear_header(slot);
  }
  // It then tells of no commit, as in a file of version 0.2, or one whose last was never synced.
  void clear_header(Slot slot) const { std::fstream(folder_.disk(slot)) << std::string(16, '\0'); }
  // As a delivery to one slot does it.
  void add_all_to(Slot slot) const { folder_.add(slot, {{log_, entries_}}); }

  // The entries that some file still has a whole row of, as well as a row that says they were
  // stored.
  [[nodiscard]] std::set<std::uint64_t> whole_entries() const {
    std::set<std::uint64_t> whole;
    std::uint64_t known_to = 0;
    for (const Slot slot : all_slots(kReplicas)) {
      const std::string bytes = get_file(folder_.disk(slot));
      for (const auto& [change, row] : rows_[raw(slot)]) {
        if (bytes.compare(std::min(row.at, bytes.size()), change.size(), change) != 0) continue;
        known_to = std::max(known_to, row.log_end);
        whole.insert(row.entries.begin(), row.entries.end());
      }
    }
    whole.erase(whole.lower_bound(known_to), whole.end());
    return whole;
  }

  void expect_to_read(const std::set<std::uint64_t>& whole) const {
    const auto reader = open_store({store_.dir});
    // Being unsure takes a while, so only some of the lost ones are asked for.
    int lost = 0;
    for (std::uint64_t index = kEntries; index-- > 0;) {
      if (!whole.contains(index) && ++lost > 1) continue;
      try {
        EXPECT_EQ(reader->entry(log_, Generation{index}), entries_[index]) << "entry " << index;
      } catch (const Unsure& unsure) {
        EXPECT_FALSE(whole.contains(index)) << "entry " << index << ": " << unsure.what();
      }
    }
  }

  void repair() const { repair_job(store_, run_.id); }
  [[nodiscard]] std::uint32_t good_copies() const {
    StoreChannel channel(store_);
    Unreachable unreachable;
    return verify(channel, log_, unreachable).copies;
  }
  [[nodiscard]] Progress progress() const { return open_store({store_.dir})->progress(log_); }
  [[nodiscard]] std::unique_ptr<Reader> reader() const { return open_store({store_.dir}); }
  [[nodiscard]] const Log& log() const { return log_; }
  [[nodiscard]] const JobFolder& folder() const { return folder_; }
  [[nodiscard]] StoreListing<Run> runs() const { return open_store({store_.dir})->runs(); }

 private:
  struct StoredRow {
    std::size_t at = 0;
    std::vector<std::uint64_t> entries;
    std::uint64_t log_end = 0;
  };

  void record(Slot slot, const std::string& host, bool killed) {
    AppendDisk disk(folder_.disk(slot), Disk::Access::write);
    Collector collector(disk, {kFormatVersion, slot, kReplicas, host}, {}, {});
    for (const Entry& entry : std::span(entries_).first(killed ? kEntries / 4 : entries_.size())) {
      const Request write = Write{{{run_}}, {{log_, {entry}}}};
      collector.serve({&write, 1}, {});
      commits_[raw(slot)].push_back(disk.size_bytes());
      note_rows(slot, disk);
    }
    const std::string bytes = get_file(folder_.disk(slot));
    for (auto& [change, row] : rows_[raw(slot)]) row.at = bytes.find(change);
    if (!killed) folder_.leave_footprint(slot, disk.size_bytes(), 1);
  }

  void note_rows(Slot slot, Disk& disk) {
    for (const Row& row : disk.scan("", "\xff")) {
      ByteWriter change;
      change.u8(0);
      change.text(row.key);
      change.text(row.value);
      const auto [stored, is_new] = rows_[raw(slot)].try_emplace(change.str());
      if (is_new && row.key[0] == rows::kLog) {
        stored->second.log_end = raw(Archive(disk).replica(log_.id).items.at(0).extent.end);
      } else if (is_new && row.key[0] == rows::kEntries) {
        const auto entries = rows::decode<std::vector<Entry>>(row.key, row.value);
        for (const Entry& entry : entries.value())
          stored->second.entries.push_back(raw(entry.first));
      }
    }
  }

  std::mt19937_64 random_;
  const StoreFolder store_{testing::TempDir() + "lastin-damage-" + std::to_string(getpid())};
  RunInfo run_{RunId{7}, "run"};
  const Log log_{{run_.id, BarrierId{1}}, totals_log_of(NodeId{0}), {Slot{0}, Slot{1}, Slot{2}}};
  const JobFolder folder_ = JobFolder::of(store_.dir, run_.id);
  std::vector<Entry> entries_;
  std::array<std::vector<std::uint64_t>, kReplicas> commits_;     // The file's size after each.
  std::array<std::map<std::string, StoredRow>, kReplicas> rows_;  // By their bytes in the file.
};

void expect_all_that_is_whole(const EndedJob& job, const std::set<std::uint64_t>& all) {
  const std::set<std::uint64_t> whole = job.whole_entries();
  job.expect_to_read(whole);
  job.repair();
  job.expect_to_read(whole);
  if (whole == all) {
    EXPECT_EQ(job.good_copies(), kReplicas);
  } else if (job.good_copies() == kReplicas) {
    job.expect_to_read(all);
  }
}

TEST(JobDamage, AnEndedJobIsLookedAtOnceForAQuestionAndAgainForTheNext) {
  EndedJob job(0, 3, false);
  Manifest manifest = job.folder().manifest().value();
  manifest.run.note = "";
  job.folder().put(manifest);
  const auto reader = job.reader();
  const Fd events(inotify_init1(IN_NONBLOCK));
  ASSERT_GE(inotify_add_watch(events.get(), job.folder().dir.c_str(), IN_OPEN), 0);
  const auto opened_any = [&] {
    std::array<char, 65'536> bytes{};
    return read(events.get(), bytes.data(), bytes.size()) > 0;
  };
  const auto read_all = [&] {
    for (Generation at{}; at < Generation{EndedJob::kEntries}; ++at)
      EXPECT_TRUE(reader->entry(job.log(), at));
    return reader->progress(job.log()).copies;
  };
  const Reader::Question first(*reader);
  EXPECT_EQ(read_all(), kReplicas);
  EXPECT_TRUE(opened_any());
  read_all();
  EXPECT_FALSE(opened_any());

  job.damage(Slot{1}, Harm::removed);
  const Reader::Question second(*reader);
  EXPECT_EQ(read_all(), 2U);
}

TEST(JobDamage, WhatIsWholeAnywhereIsReadBeforeAndAfterARepairAndNothingTurnsPending) {
  const char* const more = std::getenv("LASTIN_SEEDS");
  const std::uint64_t seeds = more != nullptr ? std::stoull(more) : 54;
  const std::set<std::uint64_t> all = EndedJob(0, 3, false).whole_entries();
  for (std::uint64_t seed = 0; seed < seeds; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    EndedJob job(random(), 1 + static_cast<int>(seed % 3), seed / 3 % 2 == 1);
    const std::uint64_t first = random();
    for (std::uint64_t copy = 0; copy <= seed / 6 % 3; ++copy) {
      job.damage(static_cast<Slot>((first % 3 + copy) % 3), static_cast<Harm>(random() % 6));
    }
    expect_all_that_is_whole(job, all);
  }
}

TEST(JobDamage, BitsBlocksAndCutsEachMeetEveryShapeOfJob) {
  const std::set<std::uint64_t> all = EndedJob(0, 3, false).whole_entries();
  for (std::uint64_t seed = 0; seed < 54; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(~seed);
    EndedJob job(random(), 1 + static_cast<int>(seed % 3), seed / 3 % 2 == 1);
    const std::uint64_t first = random() % 3;
    for (std::uint64_t copy = 0; copy <= seed / 6 % 3; ++copy)
      job.damage(static_cast<Slot>((first + copy) % 3), static_cast<Harm>(seed / 18));
    expect_all_that_is_whole(job, all);
  }
}

TEST(JobDamage, ALaunchersNoteDoesNotUndoADeletion) {
  for (int round = 0; round < 40; ++round) {
    const EndedJob job(0, 3, false);
    const RunInfo run = job.folder().manifest().value().run.info;
    const auto put = [&](const RunFacts& facts) {
      StoreChannel({job.folder().dir.parent_path()}).send(Slot{0}, Write{{facts}});
    };
    std::jthread launcher(put, RunFacts{run, kJobEnded});
    put({run, std::nullopt, true});
    launcher.join();
    ASSERT_TRUE(job.runs().whole().empty()) << round;
  }
}

TEST(JobDamage, WhatAReaderOrARepairAddsIsOpenToTheJobsReaders) {
  const mode_t before = umask(022);
  EndedJob job(0, 3, true);
  job.damage(Slot{0}, Harm::removed);
  umask(077);
  EXPECT_EQ(job.progress().saved, EndedJob::kEntries);
  job.repair();
  umask(before);
  for (const fs::directory_entry& file : fs::directory_iterator(job.folder().dir)) {
    if (file.path().string().find(".old-") != std::string::npos) continue;
    EXPECT_EQ(file.status().permissions(), fs::perms{0644}) << file;
  }
}

void with_small_files(rlim_t most_bytes, const std::function<void()>& work) {
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{most_bytes, before.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  setrlimit(RLIMIT_FSIZE, &small);
  work();
  setrlimit(RLIMIT_FSIZE, &before);
  std::signal(SIGXFSZ, handler);
}

TEST(JobDamage, ANoteOfFailureIsKeptThoughItsLogsFindNoRoom) {
  const EndedJob job(0, 3, false);
  const RunInfo run = job.folder().manifest().value().run.info;
  const Log waiting{{run.id, BarrierId{2}}, {std::string(200, 'x')}, {Slot{0}, Slot{1}, Slot{2}}};
  const Write note{{{run, "node 1 was killed"}}, std::vector<Parcel>(20, {waiting})};
  with_small_files(1'000, [&] {
    StoreChannel({job.folder().dir.parent_path()}, StoreChannel::Role::deliverer)
        .send(Slot{0}, note);
  });
  EXPECT_TRUE(job.folder().additions(Slot{0}).empty());
  EXPECT_EQ(job.runs().whole().at(0).note, note.runs[0].note);
}

TEST(JobDamage, ARepairKeepsTheCountOfHosts) {
  for (const int hosts : {1, 2, 3}) {
    for (const Slot slot : all_slots(kReplicas)) {
      EndedJob job(0, hosts, false);
      job.damage(slot, Harm::removed);
      job.repair();
      EXPECT_EQ(job.progress().hosts, hosts);
    }
  }
}

TEST(JobDamage, ACollectorThatWasLostEarlyIsNoCopy) {
  EXPECT_EQ(EndedJob(0, 3, true).progress().copies, 2U);
}

TEST(JobDamage, CommitsThatWereTornWhenAllWereKilledAreNoDamage) {
  const EndedJob job(0, 3, false);
  for (const Slot slot : all_slots(kReplicas)) {
    const fs::path file = job.folder().disk(slot);
    fs::resize_file(file, fs::file_size(file) - 5);
    job.clear_header(slot);
    put_file(fs::path(file).replace_extension("size"), "");
  }
  EXPECT_EQ(job.progress().doubt, "");
  EXPECT_EQ(job.progress().saved, EndedJob::kEntries);
  EXPECT_EQ(job.good_copies(), kReplicas);
}

TEST(JobDamage, ATornCommitBehindASyncedOneIsNoDamage) {
  const EndedJob job(0, 3, false);
  for (const Slot slot : all_slots(kReplicas)) {
    const fs::path file = job.folder().disk(slot);
    const std::string synced = get_file(file);
    put_file(file, synced + synced.substr(16, 20));  // The start of its first commit, once more.
    put_file(fs::path(file).replace_extension("size"), "");
  }
  EXPECT_EQ(job.progress().doubt, "");
  EXPECT_EQ(job.progress().saved, EndedJob::kEntries);
  EXPECT_EQ(job.good_copies(), kReplicas);
}

TEST(JobDamage, CommitsOfWhichALossOfPowerKeptOnlyTheSizeAreNoDamage) {
  const EndedJob job(0, 3, false);
  for (const Slot slot : all_slots(kReplicas)) {
    const fs::path file = job.folder().disk(slot);
    fs::resize_file(file, fs::file_size(file) + (slot == Slot{0} ? 9'000 : 516));
    put_file(fs::path(file).replace_extension("size"), "");
  }
  EXPECT_EQ(job.progress().doubt, "");
  EXPECT_EQ(job.progress().saved, EndedJob::kEntries);
  EXPECT_EQ(job.good_copies(), kReplicas);
}

TEST(JobDamage, ZerosThatBeginInsideACommitAreNoTornWrite) {
  const EndedJob job(1, 3, false);
  for (const Slot slot : all_slots(kReplicas)) {
    const fs::path file = job.folder().disk(slot);
    const std::uint64_t size = fs::file_size(file);
    fs::resize_file(file, size - 5);
    fs::resize_file(file, size + 9'000);
    put_file(fs::path(file).replace_extension("size"), "");
  }
  EXPECT_FALSE(open_store({job.folder().dir.parent_path()})->barriers(RunId{7}).is_whole());
}

// As a collector that was killed long ago leaves it, with a file that was so much longer.
void leave_old_status(const JobFolder& folder, Slot slot, const JobProcesses& processes,
                      std::uint64_t more_bytes = 1) {
  const Health health{.logs = 1,
                      .disk_bytes = fs::file_size(folder.disk(slot)) + more_bytes,
                      .generations_stored = EndedJob::kEntries};
  folder.show_status({.state = {slot, std::vector<Incarnation>(kReplicas)}, .health = health}, {},
                     processes);
  const fs::path file = folder.disk(slot).replace_extension("status");
  const std::string stored = get_file(file);
  ByteReader in(stored);
  std::string content(without_checksum("status", in.text()).value());
  std::fill_n(content.begin(), sizeof(Nanos), 1);
  ByteWriter out;
  out.text(with_checksum("status", content));
  put_file(file, out.str().append(in.rest()));
}

TEST(JobDamage, AStatusFromBeforeARepairDoesNotCallItsFileCutShort) {
  const EndedJob job(0, 3, false);
  const auto flaws_with = [&](const JobProcesses& processes) {
    for (const Slot slot : all_slots(kReplicas)) leave_old_status(job.folder(), slot, processes);
    return kReplicas - job.good_copies();
  };
  const JobProcesses named{ProcessMark::of(0), ProcessMark::of(0)};
  EXPECT_EQ(flaws_with(named), 0U) << "in a copy that has the later footprint too";
  for (const Slot slot : all_slots(kReplicas)) job.folder().remove_footprint(slot);
  EXPECT_EQ(flaws_with({}), 0U) << "after a repair by version 0.1";
  EXPECT_EQ(flaws_with(named), kReplicas);
}

TEST(JobDamage, AJobWhoseNamedProcessesAreGoneLivesWhileOneShowsItsPresence) {
  const EndedJob job(0, 3, false);
  const JobFolder& folder = job.folder();
  const RunId run = folder.manifest().value().run.info.id;
  ProcessMark gone = ProcessMark::of(getpid());
  ++gone.started_ticks;
  for (const Slot slot : all_slots(kReplicas)) {
    leave_old_status(folder, slot, {gone, gone, gone});
    folder.remove_footprint(slot);
  }
  const JobPresence of_another(folder.dir.parent_path());
  of_another.show(RunId{raw(run) + 1});
  {
    const JobPresence keeper(folder.dir.parent_path());
    EXPECT_EQ(folder.fate(), Fate::gone);
    keeper.show(run);
    EXPECT_EQ(folder.fate(), Fate::alive);
    EXPECT_EQ(JobFolder{folder.dir / "."}.fate(), Fate::alive);
    EXPECT_FALSE(folder.is_deserted());
  }
  EXPECT_EQ(folder.fate(), Fate::gone);
  EXPECT_TRUE(folder.is_deserted());
}

TEST(JobDamage, ACutInAKilledJobOfTheLastReleaseDoesNotPassForItsRepair) {
  for (const Harm harm : {Harm::emptied, Harm::cut_between_commits}) {
    EndedJob job(0, 3, false);
    for (const Slot slot : all_slots(kReplicas)) {
      leave_old_status(job.folder(), slot, {});
      job.folder().remove_footprint(slot);
      if (slot != Slot{2}) job.damage(slot, harm);
      if (slot == Slot{2} || harm != Harm::emptied) job.clear_header(slot);
    }
    EXPECT_EQ(job.progress().saved, EndedJob::kEntries);
  }
}

TEST(JobDamage, TheNoteOutlivesAChangeToItsFilesLength) {
  const EndedJob job(0, 3, false);
  Manifest manifest = job.folder().manifest().value();
  manifest.run.note = "node 1 was killed";
  job.folder().put(manifest);
  const std::uint64_t size = fs::file_size(job.folder().manifest_file());
  for (const std::uint64_t length : {size - 1, size / 2 + 1, size + 100}) {
    fs::resize_file(job.folder().manifest_file(), length);
    EXPECT_EQ(job.runs().whole().at(0).note, manifest.run.note);
    job.repair();
    EXPECT_EQ(fs::file_size(job.folder().manifest_file()), size);
  }
}

TEST(JobDamage, TheNoteOutlivesItsFile) {
  const EndedJob job(0, 3, false);
  Manifest manifest = job.folder().manifest().value();
  manifest.run.note = "srun exited with status 3";
  job.folder().put(manifest);
  fs::remove(job.folder().manifest_file());
  EXPECT_EQ(job.progress().failure, manifest.run.note);
  job.repair();
  EXPECT_TRUE(fs::exists(job.folder().manifest_file()));
  EXPECT_EQ(job.progress().failure, manifest.run.note);
}

TEST(JobDamage, AJobWhoseStatusesWereLostWithThePowerIsSilent) {
  const EndedJob job(0, 3, false);
  for (const Slot slot : all_slots(kReplicas)) {
    job.folder().remove_footprint(slot);
    put_file(job.folder().disk(slot).replace_extension("status"), "");
  }
  for (const fs::path& file : fs::directory_iterator(job.folder().dir))
    fs::last_write_time(file, fs::last_write_time(file) - std::chrono::minutes(1));
  EXPECT_GT(job.folder().silent_ns().value_or(0), 59 * kSecond);
}

TEST(JobDamage, ADamagedAdditionIsMended) {
  const EndedJob job(0, 3, false);
  put_file(job.folder().dir / "collector-1.added-0", "damaged");
  EXPECT_EQ(job.good_copies(), 2U);
  job.repair();
  EXPECT_EQ(job.good_copies(), 3U);
}

TEST(JobDamage, TheNoteAndTheHostsOutliveAFlippedBit) {
  const EndedJob job(0, 3, false);
  Manifest manifest = job.folder().manifest().value();
  manifest.run.note = "node 1 was killed";
  job.folder().put(manifest);
  std::string bytes = get_file(job.folder().manifest_file());
  bytes[20] ^= 1;
  put_file(job.folder().manifest_file(), bytes);
  EXPECT_EQ(job.runs().whole().at(0).note, manifest.run.note);
  EXPECT_EQ(job.folder().manifest().value().run.info.hosts.size(), 3U);
  EXPECT_TRUE(job.folder().manifest().value().damaged);
  job.repair();
  EXPECT_FALSE(job.folder().manifest().value().damaged);
}

TEST(JobDamage, AFolderThatCannotBeReadPutsTheListOfRunsInDoubt) {
  const EndedJob job(0, 3, false);
  const fs::path loop = JobFolder::of(job.folder().dir.parent_path(), RunId{8}).dir;
  fs::create_symlink(loop, loop);
  std::string doubt;
  EXPECT_EQ(job.runs().at_least(doubt).size(), 1U);
  EXPECT_NE(doubt.find(loop.string()), std::string::npos) << doubt;
}

Progress progress_without_writing(const EndedJob& job) {
  Progress progress;
  with_small_files(0, [&] { progress = job.progress(); });
  return progress;
}

TEST(JobDamage, ACutBetweenAKilledJobsLastCommitsTurnsNothingPending) {
  for (const int hosts : {2, 3}) {
    const EndedJob job(0, hosts, false);
    Manifest manifest = job.folder().manifest().value();
    manifest.run.note = "srun was killed";
    job.folder().put(manifest);
    // One lagged, and one has lost what it had synced.
    for (const Slot slot : {Slot{0}, Slot{2}}) job.cut_after(slot, EndedJob::kEntries - 2);
    for (const Slot slot : all_slots(kReplicas)) {
      leave_old_status(job.folder(), slot, {ProcessMark::of(0), ProcessMark::of(0)}, 0);
      job.folder().remove_footprint(slot);
    }
    EXPECT_NE(progress_without_writing(job).doubt, "");
    EXPECT_EQ(job.progress().saved, EndedJob::kEntries);
  }
}

TEST(JobDamage, OneCutInAllOfAKilledJobsFilesIsSeenUnlessItIsPastTheirLastStatuses) {
  for (const bool status_is_older : {false, true}) {
    const EndedJob job(0, 3, false);
    for (const Slot slot : all_slots(kReplicas)) {
      job.cut_after(slot, EndedJob::kEntries - 2);
      leave_old_status(job.folder(), slot, {ProcessMark::of(0), ProcessMark::of(0)},
                       status_is_older ? 0 : 1);
      job.folder().remove_footprint(slot);
    }
    EXPECT_EQ(job.progress().saved, EndedJob::kEntries - 2);
    EXPECT_EQ(job.progress().doubt.empty(), status_is_older);
  }
}

TEST(JobDamage, OneCutInAllOfAKilledJobsFilesIsSeenByTheirHeaders) {
  const EndedJob job(0, 3, false);
  for (const Slot slot : all_slots(kReplicas)) {
    job.cut_after(slot, EndedJob::kEntries - 2, true);
    leave_old_status(job.folder(), slot, {ProcessMark::of(0), ProcessMark::of(0)}, 0);
    job.folder().remove_footprint(slot);
  }
  EXPECT_EQ(job.progress().saved, EndedJob::kEntries - 2);
  EXPECT_NE(job.progress().doubt, "");
}

TEST(JobDamage, ARepairReplacesNothingWhileAFileCannotBeRead) {
  for (const Slot away : all_slots(kReplicas)) {
    EndedJob job(0, 3, false);
    const Slot emptied{static_cast<std::uint8_t>((raw(away) + 1) % kReplicas)};
    job.damage(emptied, Harm::emptied);
    // A folder opens as a file does, and then fails each read.
    const fs::path file = job.folder().disk(away);
    const fs::path aside = job.folder().dir / "aside";
    fs::rename(file, aside);
    fs::create_directory(file);
    EXPECT_THROW(job.repair(), Unsure);
    EXPECT_TRUE(fs::is_directory(file));
    EXPECT_EQ(fs::file_size(job.folder().disk(emptied)), 0U);
    fs::remove(file);
    fs::rename(aside, file);
    job.repair();
    EXPECT_EQ(job.good_copies(), kReplicas);
  }
}

TEST(JobDamage, NothingIsDeletedOrReplacedWhileAJobsCollectorsAreOutOfSight) {
  const ProcessMark far{"far", "boot-far", "", "", 1};
  for (const bool found_no_room : {false, true}) {
    const EndedJob job(0, 3, false);
    for (const Slot slot : all_slots(kReplicas)) {
      job.cut_after(slot, 5 + raw(slot));
      leave_old_status(job.folder(), slot, {far, far}, 0);
      job.folder().remove_footprint(slot);
      if (found_no_room) fs::resize_file(job.folder().disk(slot).replace_extension("status"), 0);
    }
    EXPECT_THROW(job.repair(), Unsure);
    EXPECT_THROW(require_end(job.folder(), {}, Vouched::no), Unsure);
  }
}

TEST(JobDamage, AReaderThatCannotWriteDoesNotCallALoneAdditionSaved) {
  const EndedJob job(0, 3, false);
  for (const Slot slot : all_slots(kReplicas)) {
    job.cut_after(slot, 5);
    job.folder().leave_footprint(slot, fs::file_size(job.folder().disk(slot)), 1);
  }
  job.add_all_to(Slot{1});
  const Progress progress = progress_without_writing(job);
  EXPECT_EQ(progress.saved, 5U);
  EXPECT_NE(progress.doubt, "");
  for (const fs::directory_entry& file : fs::directory_iterator(job.folder().dir))
    EXPECT_FALSE(file.path().filename().string().starts_with("draft")) << file;
  EXPECT_EQ(job.progress().saved, EndedJob::kEntries);
}

TEST(JobDamage, ARepairThatWasKilledBetweenItsRenamesLosesNothing) {
  EndedJob job(0, 3, true);
  job.damage(Slot{1}, Harm::removed);
  const std::string only_copy = job.folder().disk(Slot{0});
  fs::copy_file(only_copy, only_copy + ".draft-0badc0de");
  fs::rename(only_copy, only_copy + ".old-0badc0de");
  job.repair();
  EXPECT_EQ(job.progress().saved, EndedJob::kEntries);
  EXPECT_EQ(job.good_copies(), kReplicas);
}

}  // namespace
}  // namespace lastin
