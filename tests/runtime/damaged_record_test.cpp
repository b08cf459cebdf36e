// A record that the application's transport has damaged is never taken in, nor taken for a wrong
// call.
#include <gtest/gtest.h>

#include "oracle/ledger.h"
#include "probe/capi/foreign_node.h"

namespace lastin {
namespace {

class Unconnected final : public Host {
 public:
  LocalTime now() override { return {kSecond}; }
  void transmit(NodeId /*to*/, std::string_view /*datagram*/, std::uint64_t /*stamp*/) override {}
  RecordSink& sink() override { return ledger_; }

 private:
  oracle::Ledger ledger_;
};

TEST(CarriedRecord, EveryFlippedBitAndEveryCutIsDamage) {
  Unconnected host;
  ForeignNode node({.layout = std::make_shared<Layout>(RunInfo{.nodes = 1}, 0)}, host);
  node.send({.at = host.now()});
  lastin_record record;
  node.piggyback().collect(&record);
  const std::string whole(reinterpret_cast<const char*>(record.bytes), record.size);
  EXPECT_NO_THROW(node.receive(whole, {}));
  for (std::size_t bit = 0; bit < 8 * whole.size(); ++bit) {
    std::string flipped = whole;
    flipped[bit / 8] = static_cast<char>(flipped[bit / 8] ^ 1 << bit % 8);
    EXPECT_THROW(node.receive(flipped, {}), Malformed) << bit;
  }
  for (std::size_t size = 1; size < whole.size(); ++size) {
    EXPECT_THROW(node.receive(whole.substr(0, size), {}), Malformed) << size;
  }
}

TEST(CarriedRecord, OfAFailedCallTellsOfTheFailureBeforeTheNewsDoes) {
  Unconnected host;
  ForeignNode node({.layout = std::make_shared<Layout>(RunInfo{.nodes = 1}, 0)}, host);
  EXPECT_THROW(node.receive(kFailedRecord, {}), FailedElsewhere);
}

}  // namespace
}  // namespace lastin
