#include "base/bytes.h"

#include "support/property.h"

namespace lastin {
namespace {

RC_GTEST_PROP(Bytes, ReadsWhatWasWrittenAndNoTruncationOfIt,
              (std::uint64_t count, std::int64_t number, const std::string& text)) {
  ByteWriter out;
  out.varint(count);
  out.zigzag(number);
  out.text(text);
  out.fixed(number);
  const auto matches = [&](std::string_view bytes) {
    ByteReader in(bytes);
    return in.varint() == count && in.zigzag() == number && in.text() == text &&
           in.fixed<std::int64_t>() == number && in.done();
  };
  RC_ASSERT(matches(out.view()));
  for (std::size_t size = 0; size < out.size(); ++size) {
    RC_ASSERT_THROWS_AS(matches(out.view().substr(0, size)), Malformed);
  }
}

TEST(Bytes, RefusesNumbersPastTheirLimits) {
  ByteWriter out;
  out.zigzag(std::numeric_limits<Nanos>::min());
  EXPECT_EQ(ByteReader(out.view()).zigzag(), std::numeric_limits<Nanos>::min());
  EXPECT_THROW(ByteReader(out.view()).span_ns(), Malformed);
  EXPECT_THROW(ByteReader(out.view()).node(), Malformed);
  EXPECT_THROW(ByteReader(out.view()).count(), Malformed);
  EXPECT_THROW(ByteReader(out.view()).text(), Malformed);
  EXPECT_THROW(ByteReader(std::string(11, '\x80')).varint(), Malformed);
}

}  // namespace
}  // namespace lastin
