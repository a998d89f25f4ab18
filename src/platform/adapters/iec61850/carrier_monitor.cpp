#include "platform/adapters/iec61850/carrier_monitor.hpp"

#include <linux/ethtool.h>
#include <linux/sockios.h>
#include <net/if.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr Duration kCarrierPollInterval = 10ms;

}  // namespace

CarrierMonitor::CarrierMonitor(std::string interface)
    : interface_(std::move(interface)),
      descriptor_(check_system_call(::socket(AF_INET, SOCK_DGRAM | SOCK_CLOEXEC, 0), "socket")),
      has_carrier_(query_carrier()),
      thread_([this](const std::stop_token& stop_token) {
        while (!stop_token.stop_requested()) {
          has_carrier_ = query_carrier();
          wait_for_events({}, kCarrierPollInterval);
        }
      }) {}

bool CarrierMonitor::query_carrier() const {
  ethtool_value link{.cmd = ETHTOOL_GLINK};
  ifreq query{};
  interface_.copy(query.ifr_name, sizeof query.ifr_name - 1);
  query.ifr_data = reinterpret_cast<char*>(&link);
  return ::ioctl(descriptor_.get(), SIOCETHTOOL, &query) != 0 || link.data != 0;
}

}  // namespace wabp
