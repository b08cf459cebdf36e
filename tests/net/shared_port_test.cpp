#include "net/shared_port.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/resource.h>
#include <sys/stat.h>

#include <deque>
#include <filesystem>
#include <random>
#include <span>
#include <thread>

namespace lastin {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

std::string numbered(std::uint64_t number, std::size_t length) {
  return std::to_string(number) + std::string(length, static_cast<char>('a' + number % 26));
}

class Ring : public testing::Test {
 protected:
  std::optional<DatagramReader::Read> next() {
    reader_.catch_up();
    return reader_.next(buffer_);
  }

  DatagramRing ring_{};
  DatagramWriter writer_{ring_};
  DatagramReader reader_{ring_};
  DatagramReader::Buffer buffer_{};
  std::mt19937_64 random_{1};
};

TEST_F(Ring, KeepsOrderOverManyLapsAndRefusesWhatDoesNotFit) {
  EXPECT_FALSE(writer_.write(std::string(DatagramRing::kBytes, 'x')));
  std::deque<std::string> sent;
  int refused = 0;
  for (std::uint64_t number = 0; number < 20'000; ++number) {
    const std::string datagram = numbered(number, random_() % 1'500);
    if (writer_.write(datagram)) {
      sent.push_back(datagram);
    } else {
      ++refused;
    }
    for (; !sent.empty() && random_() % 2 == 0; sent.pop_front()) {
      ASSERT_EQ(next().value().bytes, sent.front());
    }
  }
  EXPECT_GT(refused, 0);
  EXPECT_LT(refused, 5'000);
}

TEST_F(Ring, GivesNoStampUntilTheWriterHasNotedOne) {
  for (Nanos lap = 1; lap < 1'000; ++lap) {
    ASSERT_TRUE(writer_.write("the same"));
    if (lap % 5 != 0) writer_.stamp({lap});
    ASSERT_EQ(next().value().stamp, lap % 5 != 0 ? std::optional(LocalTime{lap}) : std::nullopt);
  }
}

TEST_F(Ring, OnlyLosesDatagramsToScribblesAndThenWorksAgain) {
  const auto memory = std::as_writable_bytes(std::span(&ring_, 1));
  std::uint64_t number = 0;
  std::uint64_t newest = 0;
  const auto exchange = [&](bool scribble) {
    for (int burst = 0; burst < 3; ++burst) {
      ++number;
      if (writer_.write(numbered(number, number * 37 % 900))) {
        writer_.stamp({static_cast<Nanos>(number)});
      }
    }
    if (scribble) {
      // The counters and the rest are hit equally often.
      const std::size_t at = random_() % (random_() % 2 == 0 ? 72 : memory.size());
      const std::size_t length = std::min(memory.size() - at, std::size_t{1} << random_() % 14);
      const bool zeros = random_() % 3 == 0;
      for (std::byte& byte : memory.subspan(at, length)) {
        byte = static_cast<std::byte>(zeros ? 0 : random_());
      }
    }
    for (reader_.catch_up(); const auto read = reader_.next(buffer_);) {
      const std::uint64_t got = std::stoull(std::string(read->bytes));
      ASSERT_EQ(read->bytes, numbered(got, got * 37 % 900));
      const LocalTime stamp{static_cast<Nanos>(got)};
      ASSERT_EQ(read->stamp.value_or(stamp), stamp);
      newest = got;
    }
  };
  for (int round = 0; round < 20'000; ++round) {
    exchange(true);
    exchange(false);
    exchange(false);
    exchange(false);
    ASSERT_EQ(newest, number) << round;
  }
}

class Shared : public testing::Test {
 protected:
  static constexpr ClockId kClock{5};
  static constexpr NodeId kReceiver{0};

  Shared() {
    receiver_.open_inbox();
    receiver_.wake_up();
    EXPECT_TRUE(sender_.on_offer(receiver_.offer(NodeId{1})));
  }
  void send(SharedPort& from, std::string_view datagram) {
    from.send(kReceiver, datagram, [&](std::string_view bytes) { by_socket_.emplace_back(bytes); });
  }
  std::vector<std::string> receive() {
    std::vector<std::string> got;
    receiver_.receive([&] { got.emplace_back("socket"); },
                      [&](std::string_view bytes, const Stamp& stamp) {
                        got.emplace_back(bytes);
                        stamp_ = stamp.estimate;
                      });
    return got;
  }
  static std::filesystem::path inbox_path() {
    for (const auto& file : std::filesystem::directory_iterator("/proc/self/fd")) {
      if (std::filesystem::read_symlink(file).string().starts_with("/memfd:lastin-inbox")) {
        return file;
      }
    }
    return {};
  }

  MachineClock clock_{{}};
  SharedPort receiver_{kReceiver, kClock, clock_};
  SharedPort sender_{NodeId{1}, kClock, clock_};
  std::vector<std::string> by_socket_;
  LocalTime stamp_;
};

TEST_F(Shared, ReachesAnAwakeNodeWithTheTimeOfSending) {
  const LocalTime before = clock_.now();
  send(sender_, "hello");
  const LocalTime after = clock_.now();
  EXPECT_TRUE(receiver_.has_news());
  EXPECT_THAT(receive(), ElementsAre("hello"));
  EXPECT_TRUE(before <= stamp_ && stamp_ <= after);
  EXPECT_FALSE(receiver_.has_news());
  EXPECT_THAT(by_socket_, IsEmpty());
}

TEST_F(Shared, LeavesSleepersAndLargeDatagramsToTheSocket) {
  const std::string large(DatagramRing::kBytes, 'x');
  send(sender_, large);
  send(sender_, "small");
  EXPECT_TRUE(receiver_.fall_asleep());
  send(sender_, "asleep");
  EXPECT_THAT(receive(), ElementsAre("socket", "small"));
  send(sender_, "still asleep");
  EXPECT_THAT(by_socket_, ElementsAre(large, "asleep", "still asleep"));
}

TEST_F(Shared, PutsWhatOverflowedToTheSocketInItsPlaceInTime) {
  send(sender_, "original");
  send(sender_, std::string(DatagramRing::kBytes, 'x'));
  const LocalTime resent = clock_.now();
  send(sender_, "later");
  std::vector<std::string> got;
  const auto take = [&](std::string_view bytes, const Stamp&) { got.emplace_back(bytes); };
  receiver_.receive(
      [&] {
        receiver_.receive_before(resent, take);
        got.emplace_back("resend");
      },
      take);
  EXPECT_THAT(got, ElementsAre("original", "resend", "later"));
  EXPECT_FALSE(receiver_.has_news());
}

TEST_F(Shared, NeverLeavesADatagramWithASleeper) {
  std::atomic<int> asked = 0;
  std::atomic<int> sent = 0;
  constexpr int kRounds = 20'000;
  std::thread sending([&] {
    for (int round = 1; round <= kRounds; ++round) {
      while (asked != round) std::this_thread::yield();
      send(sender_, "race");
      sent = round;
    }
  });
  int unwoken = 0;
  for (int round = 1; round <= kRounds; ++round) {
    asked = round;
    for (int delay = round % 16; delay > 0; --delay) stamp_ = clock_.now();
    const bool noticed = receiver_.fall_asleep();
    while (sent != round) std::this_thread::yield();
    unwoken += noticed || !by_socket_.empty() ? 0 : 1;
    by_socket_.clear();
    receiver_.wake_up();
    receive();
  }
  sending.join();
  EXPECT_EQ(unwoken, 0);
}

TEST_F(Shared, GivesEachPeerOneRingWhileThereAreAny) {
  EXPECT_EQ(receiver_.offer(NodeId{1}), "");
  for (std::uint32_t node = 2; node <= SharedPort::kRings + 1; ++node) {
    SharedPort peer(NodeId{node}, kClock, clock_);
    peer.on_offer(receiver_.offer(NodeId{node}));
    send(peer, std::to_string(node));
  }
  EXPECT_EQ(receive().size(), SharedPort::kRings - 1);
  EXPECT_THAT(by_socket_, ElementsAre(std::to_string(SharedPort::kRings + 1)));
}

TEST_F(Shared, IgnoresAnOfferForAnotherNodeOrClockOrOfAFileThatIsGone) {
  SharedPort other_node(NodeId{2}, kClock, clock_);
  SharedPort other_clock(NodeId{3}, ClockId{7}, clock_);
  SharedPort too_late(NodeId{4}, kClock, clock_);
  other_node.on_offer(receiver_.offer(NodeId{9}));
  other_clock.on_offer(receiver_.offer(NodeId{3}));
  std::string stale;
  // The second inbox takes the first one's descriptor.
  for (const bool first : {true, false}) {
    SharedPort owner(kReceiver, kClock, clock_);
    owner.open_inbox();
    owner.wake_up();
    if (first) stale = owner.offer(NodeId{4});
    if (!first) too_late.on_offer(stale);
  }
  for (SharedPort* port : {&other_node, &other_clock, &too_late}) send(*port, "refused");
  EXPECT_EQ(by_socket_.size(), 3);
}

TEST_F(Shared, IsPrivateAndCannotBeShortened) {
  const Fd file(open(inbox_path().c_str(), O_RDWR | O_CLOEXEC));
  struct stat status {};
  ASSERT_EQ(fstat(file.get(), &status), 0);
  EXPECT_EQ(status.st_mode & (S_IRWXG | S_IRWXO), 0);
  EXPECT_EQ(status.st_nlink, 0);
  EXPECT_NE(ftruncate(file.get(), 0), 0);
}

TEST_F(Shared, MakesNoOffersWhereFilesMayNotBeThatLarge) {
  rlimit before{};
  getrlimit(RLIMIT_FSIZE, &before);
  const rlimit small{4'096, before.rlim_max};
  setrlimit(RLIMIT_FSIZE, &small);
  sender_.open_inbox();
  setrlimit(RLIMIT_FSIZE, &before);
  EXPECT_EQ(sender_.offer(kReceiver), "");
}

}  // namespace
}  // namespace lastin
