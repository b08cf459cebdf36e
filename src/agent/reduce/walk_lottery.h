// Decides which generations are walked, among all the barriers of one root.
//
// Each generation claims a walk with some size. Of each need, a second of the run has so many
// walks. If there are fewer claims, all get theirs. Otherwise a bar is set: a claim that reaches it
// is sure of its walk, and a lesser one has a chance in proportion. So the largest losses come
// first, no period of the program's can fall in step with the choice, and sums in which each walk
// counts for the inverse of its chance have no bias.
//
// Claims count at the time of their generations, so a backlog has the budget of the time it covers.
#pragma once

#include <array>
#include <bit>
#include <map>

#include "agent/reduce/rows.h"
#include "blame/log_histogram.h"

namespace lastin::agent {

// Why a generation should be walked.
enum class Need : std::uint8_t {
  none,     // It took its usual time, and no rank's delay can have held it up.
  slight,   // It is unusual, by less than a delay that is promised a name.
  delayed,  // A rank had such a delay, which may have held it up.
  sure      // It has lost that much, or its place has no usual time yet.
};

struct Claim {
  float size = 0;  // Only those of one need compare.
  Need need = Need::sure;
};

// Judges the generations that end at one place in the program, in order.
class PlaceClaims {
 public:
  void hold_against(const Baseline& usual);
  // `delay_ns` is as in Row. By hosts' clocks it may have been `error_ns` longer.
  Claim judge(RunTime triggered, Nanos duration_ns, Nanos delay_ns, Nanos error_ns = 0) {
    if (duration_ns > plain_ns_ || delay_ns > 0 || triggered >= sample_due_) [[unlikely]]
      return judge_closely(triggered, duration_ns, delay_ns, error_ns);
    return {in_us(duration_ns), Need::none};
  }

 private:
  static float in_us(Nanos time_ns) { return static_cast<float>(time_ns) * 1e-3F; }
  Claim judge_closely(RunTime triggered, Nanos duration_ns, Nanos delay_ns, Nanos error_ns);

  Nanos plain_ns_ = -1;  // Up to this, one is short and took its usual time.
  RunTime sample_due_;
  std::optional<Baseline> usual_;
  RunTime latest_long_;
  std::uint32_t samples_ = 0;
};

// Random numbers that are the same in every run.
class Draws {
 public:
  explicit Draws(std::uint64_t seed) : state_(seed) {}
  std::uint32_t next() {
    state_ = state_ * 6364136223846793005ULL + 1442695040888963407ULL;
    return static_cast<std::uint32_t>(state_ >> 33);
  }
  // From 0, and under 1.
  float share() { return static_cast<float>(next() >> 7) * 0x1p-24F; }

 private:
  std::uint64_t state_;
};

class WalkLottery {
 public:
  static constexpr std::size_t kNeeds = raw(Need::sure) + 1;
  // For each need that has a limit.
  static constexpr std::array<double, kNeeds - 1> kWalksASecond{48, 48, 100};

  // The claims of one second of the run.
  class Period {
   public:
    explicit Period(RunTime end) : end_(end), latest_(end - kSecond) {}

    [[nodiscard]] RunTime end() const { return end_; }
    void add(Claim claim) {
      const int exponent = static_cast<int>(std::bit_cast<std::uint32_t>(claim.size) >> 23) - 127;
      const auto place = static_cast<std::size_t>(std::clamp(exponent, 0, kBins - 1));
      Bin& bin = bins_[raw(claim.need)][place];
      used_bins_[raw(claim.need)] |= 1U << place;
      needs_since_odds_ |= 1U << raw(claim.need);
      ++bin.claims;
      bin.size += claim.size;
    }

   private:
    friend class WalkLottery;
    static constexpr int kBins = 32;  // Each for sizes twice the last one's.
    struct Bin {
      float claims = 0;
      float size = 0;
    };
    using Bins = std::array<Bin, kBins>;

    RunTime end_;
    RunTime latest_;  // Of its claims.
    std::array<Bins, kNeeds> bins_;
    // Bits. A job that makes a communicator for each sum asks for odds at every generation.
    std::array<std::uint32_t, kNeeds> used_bins_{};
    std::uint32_t needs_since_odds_ = 0;
  };

  struct Odds {
    std::array<float, kNeeds> bars{};

    // For how many generations this one's walk stands, or zero if it has none.
    std::uint32_t draw(Claim claim, Draws& draws) const {
      const float bar = bars[raw(claim.need)];
      if (claim.size >= bar) return 1;
      const float share = draws.share();
      return share * bar >= claim.size ? 0 : whole_odds(bar / claim.size, share);
    }
  };

  // It is valid until the next call.
  Period& period_at(RunTime time);
  // For the claims that have been added to it since the last call, the last of which was at that
  // time.
  Odds odds(Period& period, RunTime latest);

 private:
  static std::uint32_t whole_odds(float one_in, float share);
  static float bar_for(const Period::Bins& bins, double walks);

  std::map<RunTime, Period> periods_;  // By their ends.
  std::optional<RunTime> first_;       // The earliest claim, roughly.
};

}  // namespace lastin::agent
