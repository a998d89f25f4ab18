#pragma once

#include <sys/resource.h>
#include <boost/asio/ip/tcp.hpp>
#include <boost/asio/write.hpp>

#include "platform/runtime/socket_address.hpp"

namespace wabp {

/// Connections to a server in this process, each of which sends `text` and then nothing.
struct OpenConnections {
  OpenConnections(const SocketAddress& address, std::size_t count, std::string_view text = "") {
    rlimit limit{};
    ::getrlimit(RLIMIT_NOFILE, &limit);
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
    while (sockets.size() < count) {
      sockets.emplace_back(context).connect({boost::asio::ip::address_v4(address.host), address.port});
      boost::asio::write(sockets.back(), boost::asio::buffer(text));
    }
  }

  /// Counts the connections that the server has neither answered nor closed.
  std::ptrdiff_t count_pending() {
    return std::ranges::count_if(sockets, [](auto& socket) {
      char byte = 0;
      return ::recv(socket.native_handle(), &byte, 1, MSG_PEEK | MSG_DONTWAIT) < 0 && errno == EAGAIN;
    });
  }

  boost::asio::io_context context;
  std::vector<boost::asio::ip::tcp::socket> sockets;
};

}  // namespace wabp
