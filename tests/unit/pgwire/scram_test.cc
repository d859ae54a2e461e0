#include "pgwire/scram.h"

#include <gtest/gtest.h>

namespace kintsugi::pgwire {
namespace {

constexpr std::string_view kSalt = "0123456789abcdef";
constexpr std::string_view kServerRandomBytes = "abcdefghijklmnopqr";
constexpr std::string_view kClientFirst = "n,,n=,r=client";
// The constants below were computed with Python's hashlib and hmac for the password "pencil".
constexpr std::string_view kClientFinal =
    "c=biws,r=clientYWJjZGVmZ2hpamtsbW5vcHFy,p=/9e1pH/i+ZSvu9XZi5kz1/am54Jyttioe8XWwU207C4=";
constexpr std::string_view kServerFinal = "v=AExrtBsuLLyS/IucxwO9gnF+aRyD9CL66BV0omRk1Kw=";

ScramExchange StartExchange(std::string_view password, std::string certificate_hash = "") {
  return {ComputeScramVerifier(password, kSalt), kServerRandomBytes, std::move(certificate_hash)};
}

TEST(ScramTest, AcceptsTheProofOfTheRightPassword) {
  ScramExchange exchange = StartExchange("pencil");
  ASSERT_TRUE(exchange.HandleClientFirst("SCRAM-SHA-256", kClientFirst).ok());
  const Result<std::string> reply = exchange.HandleClientFinal(kClientFinal);
  ASSERT_TRUE(reply.ok()) << reply.status().ToString();
  EXPECT_EQ(*reply, kServerFinal);
}

TEST(ScramTest, RejectsTheProofOfAnotherPassword) {
  ScramExchange exchange = StartExchange("pen");
  ASSERT_TRUE(exchange.HandleClientFirst("SCRAM-SHA-256", kClientFirst).ok());
  EXPECT_TRUE(exchange.HandleClientFinal(kClientFinal).status().HasCode("28P01"));
}

TEST(ScramTest, RejectsAProofFromAnotherExchange) {
  ScramExchange exchange(ComputeScramVerifier("pencil", kSalt), "another server nonce", "");
  ASSERT_TRUE(exchange.HandleClientFirst("SCRAM-SHA-256", kClientFirst).ok());
  EXPECT_TRUE(exchange.HandleClientFinal(kClientFinal).status().HasCode("08P01"));
}

TEST(ScramTest, RejectsAFinalMessageWithoutAFirstOne) {
  EXPECT_TRUE(StartExchange("pencil").HandleClientFinal(kClientFinal).status().HasCode("08P01"));
}

TEST(ScramTest, DetectsARemovedOfferOfChannelBinding) {
  EXPECT_TRUE(StartExchange("pencil").HandleClientFirst("SCRAM-SHA-256", "y,,n=,r=c").ok());
  EXPECT_FALSE(
      StartExchange("pencil", "hash").HandleClientFirst("SCRAM-SHA-256", "y,,n=,r=c").ok());
}

TEST(ScramTest, VerifierRoundTripsThroughText) {
  const std::string text = FormatScramVerifier(ComputeScramVerifier("pencil", kSalt));
  const std::optional<ScramVerifier> verifier = ParseScramVerifier(text);
  ASSERT_TRUE(verifier.has_value());
  EXPECT_EQ(FormatScramVerifier(*verifier), text);
  EXPECT_FALSE(ParseScramVerifier(text.substr(0, text.size() - 4)).has_value());
  EXPECT_FALSE(ParseScramVerifier("pencil").has_value());
}

TEST(ScramTest, NormalizesPasswords) {
  EXPECT_EQ(ComputeScramVerifier("a\u0308", kSalt).stored_key,
            ComputeScramVerifier("\u00e4", kSalt).stored_key);
}

}  // namespace
}  // namespace kintsugi::pgwire
