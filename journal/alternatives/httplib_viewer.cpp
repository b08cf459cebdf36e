// The viewer's HTTP layer as it would be on cpp-httplib 0.11, serving one saved overview.
// See journal/viewer.md. Build and run:
//   g++ -O2 httplib_viewer.cpp $(pkg-config --cflags --libs cpp-httplib) -o httplib_viewer
//   ./httplib_viewer PORT overview.json
#include <httplib.h>

#include <fstream>
#include <iterator>
#include <string>

int main(int /*argc*/, char** argv) {
  std::ifstream file(argv[2]);
  const std::string overview(std::istreambuf_iterator<char>(file), {});
  httplib::Server server;
  server.new_task_queue = [] { return new httplib::ThreadPool(128); };
  server.set_tcp_nodelay(true);
  server.Get("/overview", [&](const httplib::Request&, httplib::Response& response) {
    response.set_content(overview, "application/json");
  });
  return server.listen("127.0.0.1", std::stoi(argv[1])) ? 0 : 1;
}
