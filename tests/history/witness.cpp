// An application that writes down what it did and what the runtime told it, as history events.
// It uses only the public API. The files RUN.stop and RUN.NODE.throw in its folder end it.
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <iomanip>
#include <lastin/lastin.hpp>
#include <memory>
#include <thread>

namespace {

struct Options {
  std::string folder;
  std::string run;
  int step_us = 10'000;
  int delay_us = 30'000;
  int barriers = 2;
  int status = 0;
};

// One node is delayed in one step of this many, and the barriers after the first are used in one.
constexpr std::uint64_t kPeriod = 10;

// The arrival became ready between the two times.
struct Step {
  std::int64_t earliest_ns = 0;
  std::int64_t latest_ns = 0;
  std::int64_t spawned_ns = 0;  // Its op had been spawned by then.
  int delay_us = 0;
  lastin::Event over;
};

std::int64_t now_ns() { return std::chrono::steady_clock::now().time_since_epoch().count(); }

std::int64_t resident_bytes() {
  std::int64_t size = 0;
  std::int64_t pages = 0;
  std::ifstream("/proc/self/statm") >> size >> pages;
  return pages * getpagesize();
}

class Witness {
 public:
  explicit Witness(const Options& options)
      : options_(options),
        stem_(options.folder + "/" + options.run + "." + std::to_string(runtime_.node())),
        log_(stem_ + ".jsonl") {
    barriers_.push_back(runtime_.barrier("step", {.members = {}, .values = 1}));
    for (int i = 1; i < options.barriers; ++i) {
      barriers_.push_back(runtime_.barrier(name(i)));
    }
    event("node") << R"(,"pid":)" << getpid() << "}\n" << std::flush;
  }

  int run() {
    try {
      auto next = begin(0, runtime_.start());
      for (std::uint64_t n = 0; next; ++n) {
        // Stay a step ahead, so that each op is released by the barrier and not by this thread.
        const bool last = n > 0 && barriers_[0].values(n - 1)[0] > 0;
        const auto step = std::exchange(next, nullptr);
        if (!last) {
          next = begin(n + 1, barriers_[0].triggered(n));
        }
        report(n, *step);
      }
      event("finishing") << "}\n" << std::flush;
      runtime_.finish();
      event("finished") << "}\n" << std::flush;
      return options_.status;
    } catch (const lastin::RunFailed& failure) {
      const bool named = failure.node() != lastin::RunFailed::kNoNode;
      event("failed") << R"(,"named":)" << (named ? std::to_string(failure.node()) : "null")
                      << R"(,"error":)" << std::quoted(failure.what()) << "}\n"
                      << std::flush;
      return 1;
    }
  }

 private:
  static std::string name(std::size_t i) { return i == 0 ? "step" : "side" + std::to_string(i); }
  [[nodiscard]] std::size_t used_in(std::uint64_t n) const {
    return n % kPeriod == 0 ? barriers_.size() : 1;
  }

  std::ostream& event(const char* kind) {
    return log_ << R"({"event":")" << kind << R"(","run":")" << options_.run << R"(","node":)"
                << runtime_.node() << R"(,"ns":)" << now_ns();
  }

  std::shared_ptr<Step> begin(std::uint64_t n, const lastin::Event& go) {
    auto step = std::make_shared<Step>();
    if (n % kPeriod == kPeriod / 2 && n / kPeriod % runtime_.nodes() == runtime_.node()) {
      step->delay_us = options_.delay_us;
    }
    const bool fail = std::filesystem::exists(stem_ + ".throw");
    const lastin::Event done = runtime_.spawn(work_, go, [step, fail, us = options_.step_us] {
      if (fail) {
        throw std::runtime_error("told to fail");
      }
      std::this_thread::sleep_for(std::chrono::microseconds(us + step->delay_us));
      step->earliest_ns = now_ns();
    });
    const double stop = std::filesystem::exists(options_.folder + "/" + options_.run + ".stop");
    barriers_[0].arrive(n, done, std::span(&stop, 1));
    for (std::size_t i = 1; i < used_in(n); ++i) {
      barriers_[i].arrive(n / kPeriod, done);
    }
    // Weak, or the step and an op that a failure leaves unrun would hold each other for ever.
    step->over = runtime_.spawn(note_, done, [weak = std::weak_ptr(step)] {
      if (const auto alive = weak.lock()) {
        alive->latest_ns = now_ns();
      }
    });
    step->spawned_ns = now_ns();
    return step;
  }

  void report(std::uint64_t n, const Step& step) {
    runtime_.wait(step.over);
    for (std::size_t i = 0; i < used_in(n); ++i) {
      const std::uint64_t generation = i == 0 ? n : n / kPeriod;
      runtime_.wait(barriers_[i].triggered(generation));
      const lastin::Winner won = barriers_[i].winner(generation);
      event("trigger") << R"(,"barrier":")" << name(i) << R"(","generation":)" << generation
                       << R"(,"ready":[)" << step.earliest_ns << ',' << step.latest_ns
                       << R"(],"delay_ns":)" << step.delay_us * 1000L << R"(,"winner":[)"
                       << won.node << ',' << won.op_id << ',' << won.precondition << ','
                       << won.ready_ns << R"(],"more_ties":)" << won.more_ties
                       << R"(,"ready_last":[)" << CLI::detail::join(won.ready_last)
                       << R"(],"spawned":)" << step.spawned_ns << R"(,"resident":)"
                       << resident_bytes() << "}\n"
                       << std::flush;
    }
  }

  Options options_;
  lastin::Runtime runtime_;
  lastin::Op work_ = runtime_.op("work");
  lastin::Op note_ = runtime_.op("note");
  std::vector<lastin::Barrier> barriers_;
  std::string stem_;
  std::ofstream log_;
};

}  // namespace

int main(int argc, char** argv) {  // NOLINT(bugprone-exception-escape)
  Options options;
  CLI::App app;
  app.add_option("folder", options.folder)->required();
  app.add_option("run", options.run)->required();
  app.add_option("--step-us", options.step_us);
  app.add_option("--delay-us", options.delay_us);
  app.add_option("--barriers", options.barriers);
  app.add_option("--status", options.status);
  CLI11_PARSE(app, argc, argv);
  return Witness(options).run();
}
