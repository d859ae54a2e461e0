// Sends an authenticated session arbitrary sequences of messages, valid and not, and disconnects it
// at an arbitrary time. Query texts come from a list, since arbitrary SQL may rightly run for ever.

#include "fuzz/fuzz_cluster.h"
#include "fuzz/fuzz_input.h"
#include "pgwire/server_messages.h"

namespace kintsugi::fuzz {
namespace {

constexpr std::string_view kNames[] = {"", "a", "b"};
constexpr std::string_view kQueries[] = {
    "",
    "BEGIN",
    "COMMIT",
    "ROLLBACK",
    "COMMIT AND CHAIN",
    "SAVEPOINT s",
    "RELEASE s",
    "ROLLBACK TO s",
    "SELECT 1 / 0",
    "SELECT * FROM items",
    "SELECT name FROM items WHERE id = $1",
    "SELECT * FROM items WHERE id = 1 FOR UPDATE",
    "INSERT INTO items VALUES ($1, 'x') RETURNING id",
    "UPDATE items SET name = 'y' RETURNING *; SELECT 1",
    "DELETE FROM items WHERE id > 3",
    "COPY items FROM STDIN",
    "COPY items FROM STDIN (FORMAT binary)",
    "COPY items TO STDOUT (FORMAT csv)",
    "CREATE TABLE IF NOT EXISTS other (id serial)",
    "DROP TABLE other",
    "SELECT * FROM other",
    "INSERT INTO other DEFAULT VALUES",
    "SET statement_timeout = 1",
    "SET LOCAL TimeZone = 'Asia/Tokyo'",
    "SET TRANSACTION READ ONLY",
    "SHOW ALL",
    "DISCARD ALL",
    "PREPARE a AS SELECT * FROM items WHERE id <> $1",
    "EXECUTE a(1 + 1)",
    "DEALLOCATE ALL",
    "DECLARE a CURSOR WITH HOLD FOR SELECT * FROM items",
    "FETCH 2 a",
    "CLOSE a",
    "SELECT pg_sleep(0.002), set_config('a.b', 'c', true)",
    "SELECT oid::regclass FROM pg_class LIMIT 2",
};

void AppendMessage(FuzzInput& input, std::string& output) {
  const char type = input.TakeElement(std::string_view("QQPPBBEEDCSSHdcfFbe"));
  const pgwire::MessageScope message(type == 'b' ? 'B' : type == 'e' ? 'E' : type, output);
  const auto append_name = [&] { pgwire::AppendCString(input.TakeElement(kNames), output); };
  switch (type) {
    case 'Q':
      return pgwire::AppendCString(input.TakeElement(kQueries), output);
    case 'P':
      append_name();
      pgwire::AppendCString(input.TakeElement(kQueries), output);
      return pgwire::AppendInt16(0, output);
    case 'B': {
      append_name();
      append_name();
      const uint8_t flags = input.TakeByte();
      for (const int number : {1, flags & 1, flags >> 1 & 1}) pgwire::AppendInt16(number, output);
      if ((flags & 2) != 0) {
        const std::string_view value = input.TakeBytes(flags >> 2 & 7);
        pgwire::AppendInt32(static_cast<int32_t>(value.size()), output);
        output.append(value);
      }
      pgwire::AppendInt16(flags >> 6, output);
      for (int i = 0; i < flags >> 6; ++i) pgwire::AppendInt16(flags >> 5 & 1, output);
      return;
    }
    case 'E':
      append_name();
      return pgwire::AppendInt32(input.TakeByte() % 4, output);
    case 'C':
    case 'D':
      output.push_back(input.TakeElement(std::string_view("PS")));
      return append_name();
    case 'S':
    case 'H':
    case 'c':
      return;
    default:
      output.append(input.TakeChunk());
  }
}

}  // namespace
}  // namespace kintsugi::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  kintsugi::fuzz::FuzzInput input(data, size);
  auto& cluster = kintsugi::fuzz::FuzzCluster::GetInstance();
  const int64_t duration_us = int64_t{input.TakeByte()} * 500;
  std::string messages;
  while (!input.empty()) kintsugi::fuzz::AppendMessage(input, messages);
  const auto client = cluster.Connect();
  client->SendBytes(messages);
  cluster.RunFor(duration_us);
  return 0;
}
