#include "testbed/launcher/receive_ring_selection.hpp"

#include <fmt/core.h>

#include "common/core/errors.hpp"
#include "platform/runtime/receive_ring.hpp"
#include "testbed/clock/elastic_clock.hpp"

namespace wabp {
namespace {

/// In a larger area, recvmmsg takes so much of a master's core that a severe storm saturates it.
constexpr std::size_t kMaxSubstationsWithoutRing = 200;

/// The injection library cannot shift the ring's timestamps, and the ring does not split a flood's batched copies.
bool needs_socket(const ScenarioEvent& event) {
  const auto* action = std::get_if<NodeAction>(&event.action);
  return action != nullptr && (action->kind == InjectedAction::clock_step ||
                               action->kind == InjectedAction::clock_drift || action->kind == InjectedAction::flood);
}

bool can_open_receive_ring() {
  try {
    const ReceiveRing ring{UdpSocket(SocketAddress{})};
    return true;
  } catch (const std::system_error&) {
    return false;
  }
}

}  // namespace

bool select_receive_ring(const RunSetup& setup) {
  const std::optional<bool> option = setup.scheduling.uses_receive_ring;
  if (const auto event = std::ranges::find_if(setup.scenario.events, needs_socket);
      event != setup.scenario.events.end()) {
    if (option.value_or(false)) {
      throw InputError(fmt::format("{}: action = \"{}\" cannot be injected with --receive-ring", event->location,
                                   get_name(std::get<NodeAction>(event->action).kind)));
    }
    return false;
  }
  if (is_clock_elastic()) {
    if (option.value_or(false)) {
      throw InputError("--receive-ring cannot be used under wabp-clock, which cannot convert the ring's timestamps");
    }
    return false;
  }
  const auto is_large = [](const AreaConfig& area) { return area.substations.size() > kMaxSubstationsWithoutRing; };
  if (option.has_value() || setup.is_distributed() || std::ranges::none_of(setup.plan.areas, is_large) ||
      !can_open_receive_ring()) {
    return option.value_or(false);
  }
  fmt::print(
      stderr,
      "An area has over {} substations, so the masters use the receive ring. --no-receive-ring overrides that.\n",
      kMaxSubstationsWithoutRing);
  return true;
}

}  // namespace wabp
