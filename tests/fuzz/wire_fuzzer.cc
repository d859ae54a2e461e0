// Feeds arbitrary bytes to the client protocol's decoders, SCRAM and the COPY reader. The rows that
// COPY reads must not depend on how its input is split.

#include "fuzz/fuzz_input.h"
#include "pgwire/client_messages.h"
#include "pgwire/copy_reader.h"
#include "pgwire/scram.h"
#include "types/row.h"

namespace kintsugi::fuzz {
namespace {

void DecodePayload(std::string_view payload) {
  pgwire::BindMessage bind;
  if (pgwire::DecodeBind(payload, bind).ok()) {
    for (size_t i = 0; i < bind.parameters.size(); ++i) {
      KINTSUGI_CHECK(bind.parameter_formats.GetFormat(i) <= types::Format::kBinary);
    }
  }
  static_cast<void>(pgwire::DecodeStartupPacket(payload));
  static_cast<void>(pgwire::DecodeSaslInitialResponse(payload));
  static_cast<void>(pgwire::DecodeText(payload));
  static_cast<void>(pgwire::DecodeParse(payload));
  static_cast<void>(pgwire::DecodeExecute(payload));
  static_cast<void>(pgwire::DecodeObjectReference(payload));
}

void DecodeMessages(std::string_view input) {
  pgwire::Frame frame;
  if (pgwire::ReadStartupFrame(input, frame).ok() && frame.size > 0) DecodePayload(frame.payload);
  while (pgwire::ReadFrame(input, pgwire::kMaxMessageBytes, frame).ok() && frame.size > 0) {
    DecodePayload(frame.payload);
    input.remove_prefix(frame.size);
  }
}

void RunScram(FuzzInput& input) {
  static_cast<void>(pgwire::ParseScramVerifier(input.TakeChunk()));
  const bool has_tls = input.TakeByte() % 2 == 1;
  pgwire::ScramExchange exchange(pgwire::MakeMockScramVerifier("user", "secret"), "",
                                 has_tls ? "hash" : "");
  static_cast<void>(exchange.HandleClientFirst(has_tls ? "SCRAM-SHA-256-PLUS" : "SCRAM-SHA-256",
                                               input.TakeChunk()));
  KINTSUGI_CHECK(!exchange.HandleClientFinal(input.TakeRest()).ok());
}

// Returns the encoded rows, followed by the line of the error, if any.
std::string ReadCopyData(const pgwire::CopyOptions& options, std::string_view data,
                         size_t chunk_size) {
  const types::EvaluationContext context;
  pgwire::CopyReader reader(options, context);
  std::string rows;
  for (bool is_last = false; !is_last; data.remove_prefix(std::min(chunk_size, data.size()))) {
    reader.Append(data.substr(0, chunk_size));
    is_last = data.empty();
    if (is_last) reader.MarkEndOfInput();
    while (true) {
      const Result<bool> has_row = reader.ReadRow();
      if (!has_row.ok()) return fmt::format("{} error in line {}", rows, reader.GetLineNumber());
      if (!*has_row) break;
      types::AppendRow(reader.row(), &rows);
    }
  }
  return rows;
}

void CompareCopyChunkings(FuzzInput& input) {
  static const auto windows_encoding = *pgwire::FileEncoding::Find("WIN1252");
  pgwire::CopyOptions options;
  options.format = static_cast<pgwire::CopyFormat>(input.TakeByte() % 3);
  const uint8_t flags = input.TakeByte();
  if (options.format != pgwire::CopyFormat::kBinary) {
    options.header = static_cast<pgwire::CopyHeader>(flags % 3);
  }
  options.delimiter = ',';
  if ((flags & 4) != 0) options.escape = '\\';
  if ((flags & 8) != 0) options.null_text.clear();
  if ((flags & 16) != 0) options.encoding = windows_encoding;
  options.columns = {{"a", types::oid::kText}, {"b", types::oid::kText}};
  if (options.format == pgwire::CopyFormat::kCsv) {
    options.columns[0].force_null = (flags & 32) != 0;
    options.columns[1].force_not_null = (flags & 64) != 0;
  }
  const size_t chunk_size = 1 + input.TakeByte() % 8;
  const std::string_view data = input.TakeRest();
  KINTSUGI_CHECK(ReadCopyData(options, data, chunk_size) ==
                 ReadCopyData(options, data, data.size() + 1));
}

}  // namespace
}  // namespace kintsugi::fuzz

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  kintsugi::fuzz::FuzzInput input(data, size);
  switch (input.TakeByte() % 3) {
    case 0:
      kintsugi::fuzz::DecodeMessages(input.TakeRest());
      break;
    case 1:
      kintsugi::fuzz::RunScram(input);
      break;
    default:
      kintsugi::fuzz::CompareCopyChunkings(input);
  }
  return 0;
}
