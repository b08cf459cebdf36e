// lastin report
#include "serve/report.h"

#include <fmt/format.h>
#include <sys/stat.h>

#include <fstream>

#include "cli/commands.h"
#include "cli/reading.h"
#include "query/read/escape.h"
#include "serve/message.h"

namespace lastin::cli {

Action define_report(CLI::App& command) {
  struct Flags : Reading {
    std::string output;
  };
  const auto flags = std::make_shared<Flags>();
  add_barrier_options(command, *flags)->description("A barrier (default: step, or the longest)");
  command.add_option("--output", flags->output, "Where to write it (default: lastin-RUN.html)")
      ->type_name("FILE");
  return [flags] {
    const auto source = flags->main_source();
    const std::string html = serve::report_html(source, flags->ranks_in(*source.run));
    const std::string path =
        flags->output.empty()
            ? fmt::format("lastin-{:.200}.html", serve::url_encode(source.run->name))
            : flags->output;
    umask(S_IRWXG | S_IRWXO);  // It tells what the store does, which is its owner's alone.
    std::ofstream file(path);
    if (!file) throw BadInput(fmt::format("cannot write {}: {}", path, std::strerror(errno)));
    // One that was there keeps its mode. A device or a pipe is none of this command's business.
    if (std::filesystem::is_regular_file(path)) {
      using std::filesystem::perms;
      std::filesystem::permissions(path, perms::owner_read | perms::owner_write);
    }
    if (!(file << html << std::flush)) {
      throw std::system_error(errno, std::generic_category(), "cannot write " + path);
    }
    fmt::print(stderr, "lastin: wrote {} ({:.1f} MB)\n", query::printable(path),
               static_cast<double>(html.size()) / 1e6);
    return 0;
  };
}

}  // namespace lastin::cli
