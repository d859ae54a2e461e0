// Binary encodings, digests and UUID generation.

#include <absl/strings/escaping.h>
#include <openssl/evp.h>

#include "types/builtins/builtins.h"
#include "types/builtins/digests.h"
#include "types/values/text.h"

namespace kintsugi::types {
namespace {

using namespace oid;
using std::string_view;

constexpr size_t kBase64LineLength = 76;

[[noreturn]] void FailUnknownEncoding(string_view name) {
  Fail(sqlstate::kInvalidParameterValue, "unrecognized encoding: \"{}\"", name);
}

std::string EncodeBase64(string_view bytes) {
  std::string text;
  while (!bytes.empty()) {
    const string_view line = bytes.substr(0, kBase64LineLength / 4 * 3);
    bytes.remove_prefix(line.size());
    text += absl::Base64Escape({line.data(), line.size()});
    if (line.size() == kBase64LineLength / 4 * 3) text += '\n';
  }
  return text;
}

std::string DecodeBase64(string_view text) {
  std::string compact(text);
  std::erase_if(compact, [](char c) { return c == ' ' || c == '\t' || c == '\n' || c == '\r'; });
  std::string bytes;
  if (compact.size() % 4 != 0 || compact.find('.') != std::string::npos ||
      !absl::Base64Unescape(compact, &bytes)) {
    ThrowFailure(sqlstate::kInvalidParameterValue, "invalid base64 sequence");
  }
  return bytes;
}

std::string EncodeBytes(string_view bytes, string_view encoding) {
  const std::string name = ConvertToLower(encoding);
  CheckValueSize(2 * bytes.size());
  if (name == "base64") return EncodeBase64(bytes);
  std::string text;
  if (name == "hex") {
    AppendHex(bytes, &text);
    return text;
  }
  if (name != "escape") FailUnknownEncoding(encoding);
  for (char byte : bytes) {
    if (byte == 0 || (byte & 0x80) != 0) {
      text += fmt::format("\\{:03o}", static_cast<uint8_t>(byte));
    } else {
      text.append(byte == '\\' ? 2 : 1, byte);
    }
  }
  return text;
}

std::string DecodeBytes(string_view text, string_view encoding) {
  const std::string name = ConvertToLower(encoding);
  if (name == "base64") return DecodeBase64(text);
  if (name == "hex") return DecodeHex(text);
  if (name != "escape") FailUnknownEncoding(encoding);
  return DecodeByteEscapes(text);
}

string_view ConvertEncoding(string_view bytes, string_view encoding) {
  const std::string name = ConvertToLower(encoding);
  if (name != "utf8" && name != "utf-8") FailUnsupported(fmt::format("encoding \"{}\"", encoding));
  CheckUtf8(bytes);
  return bytes;
}

size_t CheckIndex(int64_t index, size_t count) {
  if (index < 0 || std::cmp_greater_equal(index, count)) {
    Fail(sqlstate::kArraySubscriptError, "index {} out of valid range, 0..{}", index,
         static_cast<int64_t>(count) - 1);
  }
  return index;
}

}  // namespace

void RegisterEncodingFunctions(Registry& registry) {
  registry.Add("encode", {kBytea, kText}, kText, EncodeBytes);
  registry.Add("decode", {kText, kText}, kBytea, DecodeBytes);
  registry.Add("convert_to", {kText, kName}, kBytea, ConvertEncoding).SetStable();
  registry.Add("convert_from", {kBytea, kName}, kText, ConvertEncoding).SetStable();
  registry.Declare("length", {kBytea, kName}, kInt4);
  for (Oid type : {kText, kBytea}) {
    registry.Add("md5", {type}, kText, [](string_view bytes) {
      return EncodeBytes(ComputeDigest(EVP_md5(), bytes), "hex");
    });
  }
  for (const auto get_algorithm : {EVP_sha224, EVP_sha256, EVP_sha384, EVP_sha512}) {
    const std::string name = fmt::format("sha{}", 8 * EVP_MD_get_size(get_algorithm()));
    registry.Add(name, {kBytea}, kBytea, [get_algorithm](const Call& call) {
      return Value::Blob(ComputeDigest(get_algorithm(), call[0].bytes()));
    });
  }
  registry.Add("get_byte", {kBytea, kInt4}, kInt4, [](string_view bytes, int64_t index) {
    return static_cast<uint8_t>(bytes[CheckIndex(index, bytes.size())]);
  });
  registry.Add("set_byte", {kBytea, kInt4, kInt4}, kBytea,
               [](string_view bytes, int64_t index, char value) {
                 std::string result(bytes);
                 result[CheckIndex(index, bytes.size())] = value;
                 return result;
               });
  registry.Add("gen_random_uuid", {}, kUuid, GenerateRandomUuid).SetVolatile();
}

}  // namespace kintsugi::types
