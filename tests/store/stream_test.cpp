#include "net/stream.h"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <functional>

namespace lastin {
namespace {

// A client and a server, with the test carrying the bytes between them.
class Wire {
 public:
  explicit Wire(std::string_view client_key = "key", std::size_t limit = 1U << 20)
      : client(end(at_client_), Stream::Role::client, client_key, 1U << 20),
        server(end(at_server_), Stream::Role::server, "key", limit) {}

  // The server's next message. `meddle` gets what the client sends.
  std::optional<std::string> carry(const std::function<void(std::string&)>& meddle = {}) {
    for (int round = 0; round < 50; ++round) {
      client.pump();
      std::string sent = take(at_client_);
      seen += sent;
      if (meddle && !sent.empty()) meddle(sent);
      give(at_server_, sent);
      if (auto message = server.pump()) return message;
      answer();
    }
    return std::nullopt;
  }
  void answer() { give(at_client_, take(at_server_)); }
  void replay(const std::string& bytes) { give(at_server_, bytes); }

 private:
  static Fd end(Fd& other) {
    std::array<int, 2> ends{};
    checked(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), "socketpair");
    other = Fd(ends[1]);
    return Fd(ends[0]);
  }
  static std::string take(const Fd& from) {
    std::string bytes(20'000, '\0');
    bytes.resize(std::max<ssize_t>(read(from.get(), bytes.data(), bytes.size()), 0));
    return bytes;
  }
  static void give(const Fd& to, const std::string& bytes) {
    checked(write(to.get(), bytes.data(), bytes.size()), "write");
  }

  Fd at_client_;
  Fd at_server_;

 public:
  Stream client;
  Stream server;
  std::string seen;
};

TEST(Stream, CarriesALargeMessageInPiecesAndNotInTheClear) {
  Wire wire;
  const std::string message(600'000, 's');
  wire.client.send(message);
  EXPECT_TRUE(wire.carry() == message);
  EXPECT_EQ(wire.seen.find("ssssssss"), std::string::npos);
}

TEST(Stream, TellsAClientThatItsKeyIsWrong) {
  Wire wire("other");
  wire.client.send("hello");
  EXPECT_THROW(wire.carry(), StreamError);
  wire.answer();
  EXPECT_THROW(wire.client.pump(), StreamRefused);
}

TEST(Stream, RefusesAChangedARepeatedAndAnOversizedMessage) {
  Wire changed;
  changed.client.send("first");
  ASSERT_EQ(changed.carry(), "first");
  changed.client.send("second");
  EXPECT_THROW(changed.carry([](std::string& sent) { sent[6] ^= 1; }), StreamError);

  Wire repeated;
  repeated.client.send("first");
  ASSERT_EQ(repeated.carry(), "first");
  repeated.client.send("second");
  ASSERT_EQ(repeated.carry([](std::string& sent) { sent += sent; }), "second");
  EXPECT_THROW(repeated.server.pump(), StreamError);

  Wire small("key", 4);
  small.client.send("12345");
  EXPECT_THROW(small.carry(), StreamError);
}

TEST(Stream, RefusesARecordedConversation) {
  Wire first;
  first.client.send("delete");
  ASSERT_EQ(first.carry(), "delete");
  Wire second;
  second.replay(first.seen);
  EXPECT_THROW(second.server.pump(), StreamError);
  EXPECT_FALSE(second.server.trusted());
}

}  // namespace
}  // namespace lastin
