#include "pgwire/client_messages.h"

#include <gtest/gtest.h>

namespace kintsugi::pgwire {
namespace {

using namespace std::string_view_literals;

// Portal "p", statement "s", one binary format, the parameters "ab" and NULL, no result formats.
constexpr std::string_view kBind = "p\0s\0\0\1\0\1\0\2\0\0\0\2ab\xff\xff\xff\xff\0\0"sv;

TEST(ClientMessagesTest, FrameIsIncompleteUntilItsLastByte) {
  constexpr std::string_view kInput = "Q\0\0\0\6x\0S"sv;
  Frame frame;
  for (size_t size = 0; size < 7; ++size) {
    ASSERT_TRUE(ReadFrame(kInput.substr(0, size), kMaxMessageBytes, frame).ok());
    EXPECT_EQ(frame.size, 0);
  }
  ASSERT_TRUE(ReadFrame(kInput, kMaxMessageBytes, frame).ok());
  EXPECT_EQ(frame.size, 7);
  EXPECT_EQ(frame.payload, "x\0"sv);
}

TEST(ClientMessagesTest, HeaderAloneRevealsAnInvalidFrame) {
  Frame frame;
  EXPECT_TRUE(ReadFrame("Q\x7f\0\0\0"sv, kMaxMessageBytes, frame).HasCode("54000"));
  EXPECT_TRUE(ReadFrame("Q\xff\0\0\0"sv, kMaxMessageBytes, frame).HasCode("08P01"));
  EXPECT_TRUE(ReadFrame("?\0\0\0\4"sv, kMaxMessageBytes, frame).HasCode("08P01"));
  EXPECT_TRUE(ReadStartupFrame("GET /", frame).HasCode("08P01"));
}

TEST(ClientMessagesTest, DecodesBind) {
  BindMessage message;
  ASSERT_TRUE(DecodeBind(kBind, message).ok());
  EXPECT_EQ(message.portal_name, "p");
  EXPECT_EQ(message.statement_name, "s");
  ASSERT_EQ(message.parameters.size(), 2);
  EXPECT_EQ(message.parameters[0], "ab");
  EXPECT_EQ(message.parameters[1], std::nullopt);
  EXPECT_EQ(message.parameter_formats.GetFormat(1), types::Format::kBinary);
  EXPECT_EQ(message.result_formats.GetFormat(5), types::Format::kText);
}

TEST(ClientMessagesTest, RejectsEveryTruncationOfBindAndTrailingBytes) {
  BindMessage message;
  for (size_t size = 0; size < kBind.size(); ++size) {
    EXPECT_TRUE(DecodeBind(kBind.substr(0, size), message).HasCode("08P01")) << size;
  }
  EXPECT_TRUE(DecodeBind(std::string(kBind) + "x", message).HasCode("08P01"));
}

}  // namespace
}  // namespace kintsugi::pgwire
