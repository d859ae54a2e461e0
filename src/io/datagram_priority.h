#pragma once

namespace kintsugi {

// A datagram that starts with this byte need not wake its recipient's loop. The next call of
// DatagramSocket::Receive() returns it.
inline constexpr char kDeferrableDatagramPrefix = 1;

}  // namespace kintsugi
