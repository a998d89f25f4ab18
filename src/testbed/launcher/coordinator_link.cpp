#include "testbed/launcher/coordinator_link.hpp"

#include <fmt/core.h>
#include <random>

#include "common/core/errors.hpp"
#include "platform/runtime/clock.hpp"

namespace wabp {
namespace {

constexpr Duration kConnectRetryInterval = 200ms;
/// Exceeds any partition that a run should survive.
constexpr std::chrono::seconds kMaxDisconnectedTime{120};
/// After a power loss, the coordinator takes up to 3 s to notice that the host's earlier connection is dead.
constexpr Duration kDuplicateJoinTimeout = 5s;

}  // namespace

CoordinatorLink::CoordinatorLink(const SocketAddress& coordinator, JoinRequest request)
    : coordinator_(coordinator), join_request_(std::move(request)) {
  std::random_device source;
  join_request_.link_id = std::uniform_int_distribution<std::uint64_t>(1)(source);
}

std::uint64_t CoordinatorLink::join_run(Duration timeout) {
  Duration deadline = read_monotonic_time() + timeout;
  while (!run_id_ && read_monotonic_time() < deadline) {
    exchange_messages({.fd = -1});
    if (refusal_) {
      deadline = std::min(deadline, read_monotonic_time() + (refusal_->is_temporary ? kDuplicateJoinTimeout : 0s));
    }
  }
  if (run_id_) {
    return *run_id_;
  }
  if (refusal_) {
    throw InputError(refusal_->reason);
  }
  throw std::runtime_error(fmt::format("the coordinator accepted no connection at {} within {:g} s",
                                       to_string(coordinator_), to_milliseconds(timeout) / 1000));
}

void CoordinatorLink::relay_messages(ControlChannel& agent) {
  for (bool is_lost = false; !agent.is_closed();) {
    for (const HostRequest& request : std::exchange(requests_, {})) {
      agent.send_message(request);
    }
    if (is_lost) {
      agent.wait_for_input(1s);
    } else {
      exchange_messages(agent.make_poll_entry());
      is_lost = refusal_ || channel_.is_refused() || read_monotonic_time() > last_connected_at_ + kMaxDisconnectedTime;
      if (is_lost) {
        requests_.emplace_back(refusal_.value_or(AbortRun{"the connection to the coordinator was lost"}));
      }
    }
    agent.receive_messages<HostReport>([this](const HostReport& report) {
      reports_.push_back(report);
      if (is_accepted_) {
        channel_.send_message(report);
      }
    });
  }
}

void CoordinatorLink::exchange_messages(const pollfd& other_entry) {
  if (channel_.is_closed() && read_monotonic_time() >= next_attempt_at_) {
    next_attempt_at_ = read_monotonic_time() + kConnectRetryInterval;
    channel_ = ControlChannel::start_connecting(coordinator_);
    channel_.send_message(HostReport{join_request_});
  }
  std::array entries{channel_.make_poll_entry(), other_entry};
  wait_for_events(entries, kConnectRetryInterval);
  channel_.receive_messages<HostRequest>([this](const HostRequest& request) { handle_request(request); });
  if (is_accepted_) {
    last_connected_at_ = read_monotonic_time();
  }
  is_accepted_ &= !channel_.is_closed();
}

void CoordinatorLink::handle_request(const HostRequest& request) {
  if (is_accepted_) {
    ++join_request_.received_request_count;
    requests_.push_back(request);
  } else if (const auto* acceptance = std::get_if<JoinAccepted>(&request)) {
    is_accepted_ = true;
    refusal_.reset();
    join_request_.run_id = run_id_ = acceptance->run_id;
    for (std::size_t index = acceptance->received_report_count; index < reports_.size(); ++index) {
      channel_.send_message(reports_[index]);
    }
  } else if (const auto* refusal = std::get_if<AbortRun>(&request)) {
    refusal_ = *refusal;
    channel_ = ControlChannel(FileDescriptor());
  }
}

}  // namespace wabp
