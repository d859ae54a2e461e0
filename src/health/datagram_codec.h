#pragma once

#include <string>
#include <string_view>

#include "common/crypto.h"
#include "health/datagram.pb.h"
#include "io/datagram_priority.h"

namespace kintsugi::health {

// Authenticates datagrams. They hold no user data, so they are not encrypted.
class DatagramCodec {
 public:
  explicit DatagramCodec(std::string_view cluster_secret)
      : hmac_(ComputeHmacSha256(cluster_secret, "kintsugi datagram 1")) {}

  std::string Encode(const Datagram& datagram) {
    // Observers judge heartbeats only in their ticks, by the kernel's times of arrival.
    std::string bytes(1, datagram.has_heartbeat() ? kDeferrableDatagramPrefix : '\0');
    datagram.AppendToString(&bytes);
    return bytes + ComputeTag(bytes);
  }

  // Returns false unless `bytes` were encoded with the same secret.
  bool Decode(std::string_view bytes, Datagram& datagram) {
    if (bytes.size() <= kTagSizeBytes) return false;
    const std::string_view message = bytes.substr(0, bytes.size() - kTagSizeBytes);
    return AreSecretsEqual(bytes.substr(message.size()), ComputeTag(message)) &&
           datagram.ParseFromArray(message.data() + 1, static_cast<int>(message.size() - 1));
  }

 private:
  static constexpr size_t kTagSizeBytes = 16;

  std::string ComputeTag(std::string_view message) {
    return hmac_.ComputeDigest(message).substr(0, kTagSizeBytes);
  }

  HmacContext hmac_;
};

}  // namespace kintsugi::health
