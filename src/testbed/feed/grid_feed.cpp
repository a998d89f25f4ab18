#include "testbed/feed/grid_feed.hpp"

namespace wabp {
namespace {

/// A failed run continues for this long without new faults, so that the nodes can report those that they measured.
constexpr Duration kFailureDrainTime = 3s;

std::jthread start_component(Pollable& component, std::mutex& mutex, std::function<void()> configure_thread) {
  return std::jthread([&, configure = std::move(configure_thread)](const std::stop_token& stop_token) {
    configure();
    run_feed_component(component, mutex, stop_token);
  });
}

}  // namespace

void run_feed_component(Pollable& component, std::mutex& mutex, const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex);
    component.process_events(read_system_time());
    const Timestamp deadline = component.get_next_deadline();
    lock.unlock();
    pollfd descriptor{.fd = component.get_descriptor(), .events = POLLIN};
    wait_for_events({&descriptor, 1}, deadline - read_system_time());
  }
}

GridFeed::GridFeed(const Scenario& scenario, const Plan& plan, const SocketAddress& bind_address,
                   const FeedSettings& settings, const FeedThreadSetup& threads)
    : GridFeed(scenario, plan, UdpSocket(bind_address, kFeedSocketOptions), settings, threads) {}

GridFeed::GridFeed(const Scenario& scenario, const Plan& plan, UdpSocket socket, const FeedSettings& settings,
                   const FeedThreadSetup& threads)
    : scenario_(scenario),
      plan_(plan),
      // A datagram to the wildcard address also reaches this host.
      reference_(plan, make_grid_events(scenario), scenario.seed, UdpSocket(SocketAddress{}, kFeedSocketOptions),
                 {.sequencer_address = socket.get_local_address(), .lookahead = settings.lookahead}),
      sequencer_(plan, std::move(socket), settings, read_system_time()),
      reference_thread_(start_component(reference_, reference_mutex_, threads.configure_reference)),
      sequencer_thread_(start_component(sequencer_, sequencer_mutex_, threads.configure_sequencer)) {}

void GridFeed::start_scenario(Timestamp time_zero) {
  const std::lock_guard lock(sequencer_mutex_);
  sequencer_.append_input(ScenarioStart{time_zero});
}

void GridFeed::set_clock_error(NodeId substation, const ClockError& error) {
  const std::lock_guard lock(sequencer_mutex_);
  sequencer_.append_input(ClockErrorChange{substation, error});
}

std::optional<TerminalId> GridFeed::find_fault_terminal(std::string_view fault_name, Duration at) const {
  const std::lock_guard lock(reference_mutex_);
  return reference_.get_simulator().find_fault_terminal(fault_name, at);
}

std::optional<Timestamp> GridFeed::find_fault_inception(AreaId area, Timestamp not_before) const {
  const std::lock_guard lock(reference_mutex_);
  return find_first_inception(plan_, reference_.get_simulator().get_record(), area, not_before);
}

std::optional<Timestamp> GridFeed::get_abort_time() const {
  const std::lock_guard lock(sequencer_mutex_);
  const std::optional<FeedFailure>& failure = sequencer_.get_monitor().get_failure();
  return failure ? std::optional(failure->detected_at + kFailureDrainTime) : std::nullopt;
}

GridRecord GridFeed::copy_grid_record() const {
  const std::lock_guard lock(reference_mutex_);
  return reference_.get_simulator().get_record();
}

void GridFeed::finish_run(RunRecord& record) const {
  std::unique_lock sequencer_lock(sequencer_mutex_);
  const Tick last_input_tick = sequencer_.get_sealed_horizon();
  sequencer_lock.unlock();
  std::unique_lock reference_lock(reference_mutex_);
  while (reference_.get_simulator().get_horizon() <= last_input_tick) {
    reference_lock.unlock();
    std::this_thread::sleep_for(1ms);
    reference_lock.lock();
  }
  record.grid = reference_.get_simulator().get_record();
  std::ranges::copy(reference_.get_simulator().get_invalid_reasons(), std::back_inserter(record.invalid_reasons));
  reference_lock.unlock();
  sequencer_lock.lock();
  record.trip_signals = {sequencer_.get_trip_signals().begin(), sequencer_.get_trip_signals().end()};
  sequencer_.get_monitor().add_to_record(record, scenario_.events.size());
}

}  // namespace wabp
