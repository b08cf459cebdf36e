#include "serve/access.h"

#include <gtest/gtest.h>

namespace lastin::serve {
namespace {

int status_of(const Request& request, std::string_view token = "") {
  try {
    check_access(request, token.empty() ? Access{"random", false} : Access{std::string(token)});
    return 200;
  } catch (const HttpError& error) {
    return error.status();
  }
}

Request api_request(Request::Fields headers) {
  headers.emplace("host", "localhost:8642");
  return {.path = {"api", "runs"}, .headers = std::move(headers), .from_owner = true};
}

TEST(Access, OnlyLiteralLoopbackCounts) {
  for (const char* address : {"127.0.0.1", "127.8.0.1:80", "localhost:1", "[::1]", "[::1]:80"}) {
    EXPECT_TRUE(is_loopback(address)) << address;
  }
  for (const char* address :
       {"", ":80", "0.0.0.0:80", "[::]:80", "128.0.0.1", "127.0.0.1.example",
        "localhost.example:80", "127.example", "[::1].example", "[::10]:80"}) {
    EXPECT_FALSE(is_loopback(address)) << address;
  }
}

TEST(Access, WithoutATokenOtherSitesAreRefused) {
  EXPECT_EQ(status_of(api_request({})), 200);
  EXPECT_EQ(status_of(api_request({{"sec-fetch-site", "same-origin"}})), 200);
  EXPECT_EQ(status_of(api_request({{"origin", "http://localhost:8642"}})), 200);
  EXPECT_EQ(status_of(api_request({{"host", "site.example:8642"}})), 403);
  EXPECT_EQ(status_of(api_request({{"origin", "http://localhost:9000"}})), 403);
  EXPECT_EQ(status_of(api_request({{"sec-fetch-site", "same-site"}})), 403);
  EXPECT_EQ(status_of(api_request({{"sec-fetch-site", "cross-site"}})), 403);
}

TEST(Access, AnotherUserNeedsTheToken) {
  Request request = api_request({});
  request.from_owner = false;
  EXPECT_EQ(status_of(request), 401);
  request.query["token"] = "random";
  EXPECT_EQ(status_of(request), 200);
}

TEST(Access, TheOwnersLinkOutlastsItsToken) {
  EXPECT_EQ(status_of(api_request({{"authorization", "Bearer old"}})), 200);
}

TEST(Access, OtherSitesMayLinkToThePageOnly) {
  Request request = api_request({{"sec-fetch-site", "cross-site"}, {"sec-fetch-dest", "document"}});
  EXPECT_EQ(status_of(request), 403);
  request.path.clear();
  EXPECT_EQ(status_of(request), 200);
  request.headers["sec-fetch-dest"] = "iframe";
  EXPECT_EQ(status_of(request), 403);
}

TEST(Access, ATokenMustMatchWhole) {
  EXPECT_EQ(status_of(api_request({}), "secret"), 401);
  EXPECT_EQ(status_of(api_request({{"authorization", "Bearer secret"}}), "secret"), 200);
  EXPECT_EQ(status_of(api_request({{"authorization", "Bearer secre"}}), "secret"), 401);
  EXPECT_EQ(status_of({.query = {{"token", "secret"}}}, "secret"), 200);
  for (const char* wrong : {"", "secre", "secreT", "secrets"}) {
    EXPECT_EQ(status_of({.query = {{"token", wrong}}}, "secret"), 401) << wrong;
  }
}

}  // namespace
}  // namespace lastin::serve
