#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/crypto.h"
#include "health/datagram.pb.h"
#include "io/datagram_priority.h"

namespace kintsugi::health {

// Authenticates datagrams. They hold no user data, so they are not encrypted.
class DatagramCodec {
 public:
  // Decode also accepts `alternate_secret`, unless that is empty.
  explicit DatagramCodec(std::string_view cluster_secret, std::string_view alternate_secret = {})
      : hmac_(DeriveKey(cluster_secret)) {
    if (!alternate_secret.empty()) alternate_hmac_.emplace(DeriveKey(alternate_secret));
  }

  std::string Encode(const Datagram& datagram) {
    // Observers judge heartbeats only in their ticks, by the kernel's times of arrival.
    std::string bytes(1, datagram.has_heartbeat() ? kDeferrableDatagramPrefix : '\0');
    datagram.AppendToString(&bytes);
    return bytes + ComputeTag(hmac_, bytes);
  }

  // Returns false unless `bytes` were encoded with an accepted secret.
  bool Decode(std::string_view bytes, Datagram& datagram) {
    if (bytes.size() <= kTagSizeBytes) return false;
    const std::string_view message = bytes.substr(0, bytes.size() - kTagSizeBytes);
    const std::string_view tag = bytes.substr(message.size());
    return (AreSecretsEqual(tag, ComputeTag(hmac_, message)) ||
            (alternate_hmac_ && AreSecretsEqual(tag, ComputeTag(*alternate_hmac_, message)))) &&
           datagram.ParseFromArray(message.data() + 1, static_cast<int>(message.size() - 1));
  }

 private:
  static constexpr size_t kTagSizeBytes = 16;

  static std::string DeriveKey(std::string_view secret) {
    return ComputeHmacSha256(secret, "kintsugi datagram 1");
  }

  static std::string ComputeTag(HmacContext& hmac, std::string_view message) {
    return hmac.ComputeDigest(message).substr(0, kTagSizeBytes);
  }

  HmacContext hmac_;
  std::optional<HmacContext> alternate_hmac_;
};

}  // namespace kintsugi::health
