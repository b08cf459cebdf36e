// Whatever a node of the C API is told of the root's clock, its program goes on, and so does mail.
#include <gtest/gtest.h>

#include <deque>

#include "meddler.h"
#include "oracle/ledger.h"
#include "probe/capi/foreign_node.h"
#include "search.h"

namespace lastin {
namespace {

// Nodes in a line, each with a clock of its own, so that bounds are handed on twice.
class ForeignLine {
 public:
  explicit ForeignLine(Meddler& meddler) : meddler_(meddler) {
    const auto layout = std::make_shared<Layout>(RunInfo{.nodes = kLength}, 1);
    for (std::uint32_t node = 0; node < kLength; ++node) {
      stations_.emplace_back(*this, NodeConfig{.self = NodeId{node}, .layout = layout});
    }
  }

  // Each node sends to each now and then. Returns whether none failed, and all stopped. They need
  // not if a message's type was changed, since as work it never balances.
  bool run() {
    for (Station& station : stations_) station.node.start();
    for (int round = 0; round < 80; ++round) {
      pass();
      if (round % 10 == 9) exchange_mail();
    }
    for (Station& station : stations_) station.node.finish();
    for (int round = 0; round < 60; ++round) pass();
    return std::ranges::all_of(stations_, [this](const Station& station) {
      return !station.node.failure() && (station.node.stopped() || meddler_.changed_a_type());
    });
  }

  [[nodiscard]] std::size_t warnings() const { return warnings_; }

 private:
  static constexpr std::uint32_t kLength = 4;

  struct Station final : Host {
    Station(ForeignLine& whole, const NodeConfig& config)
        : line(whole), ahead_ns(raw(config.self) * 1'000 * kSecond), node(config, *this) {}

    LocalTime now() override { return line.now_ + ahead_ns; }
    void transmit(NodeId to, std::string_view datagram, std::uint64_t /*stamp*/) override {
      for (std::string& bytes : line.meddler_.pass(datagram)) {
        line.in_flight_.emplace_back(to, std::move(bytes));
      }
    }
    RecordSink& sink() override { return line.ledger_; }
    void warn(std::string_view /*line*/) override { ++line.warnings_; }

    ForeignLine& line;
    Nanos ahead_ns;
    ForeignNode node;
  };

  void pass() {
    now_ = now_ + 50 * kMilli;
    for (Station& station : stations_) {
      if (station.node.next_timer() <= station.now()) station.node.on_timer();
      station.node.flush();
    }
    for (int left = 10'000; !in_flight_.empty(); in_flight_.pop_front()) {
      if (--left == 0) throw std::logic_error("the nodes never fall quiet");
      now_ = now_ + kMicro;
      Station& to = stations_[raw(in_flight_.front().first)];
      to.node.on_datagram(in_flight_.front().second, Stamp::exactly(to.now()));
      to.node.flush();
    }
  }

  void exchange_mail() {
    for (Station& from : stations_) {
      from.node.send({.at = from.now()});
      lastin_record record;
      from.node.piggyback().collect(&record);
      const std::string_view bytes(reinterpret_cast<const char*>(record.bytes), record.size);
      for (Station& to : stations_) EXPECT_LE(to.node.receive(bytes, {}).at, to.now());
    }
  }

  Meddler& meddler_;
  LocalTime now_{kSecond};
  oracle::Ledger ledger_;
  std::size_t warnings_ = 0;
  std::deque<std::pair<NodeId, std::string>> in_flight_;
  std::deque<Station> stations_;
};

TEST(RootClockFuzz, DamageIsSurvived) {
  const auto [first, last] = fuzz_seeds();
  std::size_t damaged = 0;
  for (std::uint64_t seed = first; seed <= last; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    // A third of the seeds change a type, which would excuse a hang from any other damage.
    for (const bool keep_types : {false, true}) {
      Meddler meddler(seed, MessageType::root_clock, std::array{0.1, 0.3, 0.8}[seed % 3]);
      if (keep_types) meddler.keep_types();
      ASSERT_NO_THROW(ASSERT_TRUE(ForeignLine(meddler).run()));
      damaged += meddler.damaged();
    }
  }
  if (last - first > 30) {
    EXPECT_GT(damaged, 0);
  }
}

TEST(RootClockFuzz, BoundsAtTheLimitOfTimeSpoilNoRecord) {
  Meddler meddler(65, MessageType::root_clock, 0.8);
  EXPECT_TRUE(ForeignLine(meddler).run());
}

TEST(RootClockFuzz, AMessageThatDoesNotDecodeStopsOnlyTheRecording) {
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    Meddler meddler(seed, MessageType::root_clock, seed == 0 ? 0 : 1);
    meddler.only_garble();
    ForeignLine line(meddler);
    EXPECT_TRUE(line.run()) << "seed " << seed;
    EXPECT_EQ(line.warnings(), seed == 0 ? 0 : 1) << "seed " << seed;
  }
}

}  // namespace
}  // namespace lastin
