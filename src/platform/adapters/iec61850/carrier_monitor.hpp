#pragma once

#include <atomic>
#include <string>
#include <thread>

#include "platform/runtime/file_descriptor.hpp"

namespace wabp {

/// Polls an interface's carrier, which the flag IFF_RUNNING can follow up to 1 s late. The query takes the kernel's
/// lock of the network configuration, so it runs on a thread of its own and never delays a trip.
class CarrierMonitor {
 public:
  /// Throws std::system_error.
  explicit CarrierMonitor(std::string interface);

  /// Also true if the interface is absent, or if its driver does not report the carrier. Never blocks.
  bool has_carrier() const { return has_carrier_; }

 private:
  bool query_carrier() const;

  std::string interface_;
  FileDescriptor descriptor_;
  std::atomic<bool> has_carrier_;
  std::jthread thread_;
};

}  // namespace wabp
