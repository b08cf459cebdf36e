#include "serve/http.h"

#include <gmock/gmock.h>

#include <boost/asio.hpp>
#include <deque>
#include <future>

namespace lastin::serve {
namespace {

namespace asio = boost::asio;
using testing::EndsWith;

class Visitor {
 public:
  Visitor(const HttpServer& server, const std::string& path, const std::string& version = "1.1") {
    socket_.connect({asio::ip::address_v4::loopback(), server.port()});
    asio::write(socket_, asio::buffer("GET /" + path + " HTTP/" + version +
                                      "\r\nConnection: close\r\n\r\n"));
  }
  // All that comes, and then "(reset)" unless the connection ends in good order.
  std::string answer() {
    std::string text;
    boost::system::error_code error;
    asio::read(socket_, asio::dynamic_buffer(text), error);
    return error == asio::error::eof ? text : text + "(reset)";
  }

 private:
  asio::io_context io_;
  asio::ip::tcp::socket socket_{io_};
};

TEST(HttpServer, AnswersInOneLaneWhileManyWaitInAnother) {
  std::promise<void> release;
  const std::shared_future<void> released = release.get_future();
  const auto answer = [&](const Request& request) {
    const bool slow = request.path.at(0) == "ranking";
    const auto later = [&, slow] {
      if (slow) released.wait();
      return Response{.body = "done"};
    };
    return Response{.later = later, .lane = slow ? 0U : 1U};
  };
  const HttpServer server("127.0.0.1:0", 2, answer, std::array{1, 1});
  std::deque<Visitor> waiting;
  while (waiting.size() < 100) waiting.emplace_back(server, "ranking");
  EXPECT_THAT(Visitor(server, "step").answer(), EndsWith("done"));
  release.set_value();
  for (Visitor& visitor : waiting) EXPECT_THAT(visitor.answer(), EndsWith("done"));
}

TEST(HttpServer, StreamsWithoutChunksToAClientOfVersion1Point0) {
  const HttpServer server("127.0.0.1:0", 1, [](const Request& request) {
    return Response{.stream = [fails = request.path.at(0) == "broken"](const auto& write) {
      write("first,");
      if (fails) throw std::runtime_error("the store has gone");
      write("last");
    }};
  });
  const std::string whole = Visitor(server, "whole", "1.0").answer();
  EXPECT_THAT(whole, EndsWith("\r\n\r\nfirst,last"));
  EXPECT_THAT(whole, testing::Not(testing::HasSubstr("chunked")));
  EXPECT_THAT(Visitor(server, "broken", "1.0").answer(), EndsWith("(reset)"));
  EXPECT_THAT(Visitor(server, "whole").answer(), EndsWith("4\r\nlast\r\n0\r\n\r\n"));
}

}  // namespace
}  // namespace lastin::serve
