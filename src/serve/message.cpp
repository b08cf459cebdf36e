#include "serve/message.h"

#include <fmt/format.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <nlohmann/json.hpp>

#include "base/error.h"

namespace lastin::serve {
namespace {

// No other site may frame, embed or sniff a response, and the page runs only its own script.
constexpr std::string_view kGuardHeaders =
    "Content-Security-Policy: default-src 'self'; img-src data:; base-uri 'none'; "
    "frame-ancestors 'none'\r\n"
    "Cross-Origin-Resource-Policy: same-origin\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Referrer-Policy: no-referrer\r\n"
    "Cache-Control: no-store\r\n";

// Removes what comes before the separator from `text`, with the separator, and returns it.
std::string_view take_until(std::string_view& text, char separator) {
  const auto part = text.substr(0, text.find(separator));
  text.remove_prefix(std::min(text.size(), part.size() + 1));
  return part;
}

std::string url_decode(std::string_view text, char plus_means) {
  std::string out;
  for (std::size_t i = 0; i < text.size(); ++i) {
    unsigned char byte = text[i] == '+' ? plus_means : text[i];
    if (const auto digits = text.substr(i + 1, 2);
        byte == '%' && digits.size() == 2 &&
        std::ranges::all_of(digits, [](unsigned char c) { return std::isxdigit(c) != 0; })) {
      std::from_chars(digits.begin(), digits.end(), byte, 16);
      i += 2;
    }
    out += static_cast<char>(byte);
  }
  return out;
}

int status_of(const std::exception& error) {
  if (const auto* refusal = dynamic_cast<const HttpError*>(&error)) return refusal->status();
  if (dynamic_cast<const BadInput*>(&error) != nullptr) return 400;
  return dynamic_cast<const Unsure*>(&error) != nullptr || is_out_of_memory(error) ? 503 : 500;
}

}  // namespace

Request Request::for_target(std::string_view target) {
  Request request;
  for (auto path = take_until(target, '?'); !path.empty();) {
    const auto part = take_until(path, '/');
    if (!part.empty()) request.path.push_back(url_decode(part, '+'));
  }
  while (!target.empty()) {
    auto pair = take_until(target, '&');
    if (pair.empty()) continue;
    const auto name = take_until(pair, '=');
    request.query[url_decode(name, ' ')] = url_decode(pair, ' ');
  }
  return request;
}

std::string_view Request::header(std::string_view name) const {
  const auto found = headers.find(name);
  return found == headers.end() ? std::string_view() : found->second;
}

Response error_response(const std::exception& error) {
  const nlohmann::json body{{"error", describe(error)}};
  return {.status = status_of(error),
          .body = body.dump(-1, ' ', false, nlohmann::json::error_handler_t::replace) + '\n'};
}

std::string header_lines(const Response& response) {
  std::string lines =
      fmt::format("Content-Type: {}; charset=utf-8\r\n{}", response.type, kGuardHeaders);
  if (response.status == 401) lines += "WWW-Authenticate: Bearer\r\n";
  if (response.status == 405) lines += "Allow: GET\r\n";
  if (!response.download_as.empty()) {
    lines +=
        fmt::format("Content-Disposition: attachment; filename=\"{0}\"; filename*=UTF-8''{0}\r\n",
                    url_encode(response.download_as));
  }
  return lines;
}

std::string url_encode(std::string_view text) {
  std::string out;
  for (const unsigned char c : text) {
    const bool plain = std::isalnum(c) != 0 || c == '-' || c == '.' || c == '_' || c == '~';
    out += plain ? std::string(1, static_cast<char>(c)) : fmt::format("%{:02x}", c);
  }
  return out;
}

}  // namespace lastin::serve
