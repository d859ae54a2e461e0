#include "io/socket_address.h"

#include <netdb.h>

#include <array>
#include <cstring>
#include <system_error>

#include "common/config.h"

namespace kintsugi {

std::string SocketAddress::ToString() const {
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  getnameinfo(get(), size, host.data(), host.size(), port.data(), port.size(),
              NI_NUMERICHOST | NI_NUMERICSERV);
  return storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                       : fmt::format("{}:{}", host.data(), port.data());
}

Result<SocketAddress> ResolveAddress(const std::string& address, bool allow_lookup) {
  ASSIGN_OR_RETURN(HostAndPort parts, ParseAddress(address));
  const addrinfo hints{.ai_flags = allow_lookup ? 0 : AI_NUMERICHOST, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error =
      getaddrinfo(parts.host.c_str(), std::to_string(parts.port).c_str(), &hints, &list);
  if (error != 0) {
    return MakeError(sqlstate::kConnectionFailure, "could not resolve {}: {}", address,
                     gai_strerror(error));
  }
  const addrinfo* chosen = list;
  while (chosen != nullptr && chosen->ai_family != AF_INET) chosen = chosen->ai_next;
  if (chosen == nullptr) chosen = list;
  SocketAddress result;
  result.size = chosen->ai_addrlen;
  std::memcpy(&result.storage, chosen->ai_addr, result.size);
  freeaddrinfo(list);
  return result;
}

Status MakeSocketError(std::string_view operation, const std::string& address, int error) {
  return MakeError(sqlstate::kConnectionFailure, "could not {} {}: {}", operation, address,
                   std::generic_category().message(error));
}

}  // namespace kintsugi
