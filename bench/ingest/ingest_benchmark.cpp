// Simulates a scenario, and replays what one master received into a new master. That master's clock advances by the
// time that its code takes, so it queues datagrams as a daemon does. It has no socket, and never holds authority.

#include <fmt/core.h>
#include <CLI/CLI.hpp>

#include "node/master/master.hpp"
#include "planning/planner/node_config.hpp"
#include "platform/runtime/clock.hpp"
#include "platform/runtime/scheduling.hpp"
#include "testbed/simulation/simulation.hpp"

namespace wabp {
namespace {

/// As in the daemon.
constexpr std::size_t kBatchSize = 32;
/// The kernel's time for one datagram; see journal/master-load.md.
constexpr Duration kKernelReceiveTime = 700ns;
constexpr Duration kKernelSendTime = 5us;
constexpr Duration kLoadInterval = 10ms;

struct Arrival {
  Timestamp time;
  std::vector<std::uint8_t> datagram;
};

std::vector<Arrival> record_arrivals(const Scenario& scenario, const Plan& plan, NodeId master) {
  std::vector<Arrival> arrivals;
  const auto add_arrival = [&](const SentDatagram& datagram, Timestamp time) {
    if (datagram.destination == master) {
      arrivals.push_back({time, {datagram.bytes.begin(), datagram.bytes.end()}});
    }
  };
  simulate_scenario(scenario, plan, {.get_thread_limit = count_available_cores, .on_delivery = add_arrival});
  std::ranges::stable_sort(arrivals, {}, &Arrival::time);
  return arrivals;
}

/// The clock, the network and the log of the replayed master.
class ReplayHost final : public Transport, public LogService {
 public:
  ReplayHost(Timestamp start, double slowdown) : start_(start), now_(start), slowdown_(slowdown) {}

  /// Charges the time since the previous call, and `kernel_time`.
  ClockReading read_clock(Duration kernel_time = {}) {
    const Duration monotonic = read_monotonic_time();
    const Duration elapsed = monotonic - std::exchange(last_reading_, monotonic) + kernel_time;
    busy_times.resize((now_ - start_) / kLoadInterval + 1);
    busy_times.back() += elapsed;
    now_ += std::chrono::duration_cast<Duration>(elapsed * slowdown_);
    return {now_, now_ - start_};
  }
  void sleep_until(Timestamp time) {
    now_ = std::max(now_, time);
    last_reading_ = read_monotonic_time();
  }

  Timestamp send_datagram(NodeId /*destination*/, ByteSpan /*datagram*/, TrafficClass /*traffic_class*/) override {
    return read_clock(kKernelSendTime).time;
  }
  void append_entry(const LogEntry& entry) override {
    if (const auto* decision = std::get_if<DecisionEntry>(&entry)) {
      decision_times.push_back(read_clock().time - decision->evidence_at);
    }
  }
  void on_message(NodeId /*sender*/, const ReplicationMessage& /*message*/) override {}
  void on_timer(Timestamp /*now*/, MessageSender& /*sender*/) override {}
  LogStatus get_status() const override { return {.is_history_complete = true, .is_replay_complete = true}; }

  /// For each kLoadInterval, without the slowdown.
  std::vector<Duration> busy_times;
  /// From the arrival of each decision's last required frame until it has been sent.
  std::vector<Duration> decision_times;

 private:
  Timestamp start_;
  Timestamp now_;
  double slowdown_;
  Duration last_reading_ = read_monotonic_time();
};

/// Returns the age of the oldest unread datagram at the end of each loop iteration.
std::vector<Duration> replay_arrivals(std::span<const Arrival> arrivals, Master& master, ReplayHost& host) {
  std::vector<Duration> backlogs;
  backlogs.reserve(4 * arrivals.size());
  while (!arrivals.empty()) {
    host.sleep_until(std::min(arrivals.front().time, master.get_next_deadline()));
    const ClockReading batch_clock = host.read_clock();
    std::size_t count = 0;
    for (; count < kBatchSize && !arrivals.empty() && arrivals.front().time <= batch_clock.time; ++count) {
      master.on_datagram(arrivals.front().datagram, arrivals.front().time, batch_clock);
      arrivals = arrivals.subspan(1);
    }
    const ClockReading clock = host.read_clock(count * kKernelReceiveTime);
    const Timestamp drained_until = std::min(batch_clock.time, arrivals.empty() ? kNever : arrivals.front().time);
    master.on_timer(clock, drained_until);
    backlogs.push_back(host.read_clock().time - drained_until);
  }
  return backlogs;
}

/// Returns the mean, p50, p99 and maximum of `values` in multiples of `unit`.
std::string format_distribution(std::vector<Duration> values, std::chrono::duration<double> unit) {
  if (values.empty()) {
    return "none";
  }
  std::ranges::sort(values);
  return fmt::format("mean {:.1f}, p50 {:.1f}, p99 {:.1f}, max {:.1f}",
                     std::accumulate(values.begin(), values.end(), Duration{}) / std::ssize(values) / unit,
                     values[values.size() / 2] / unit, values[values.size() * 99 / 100] / unit, values.back() / unit);
}

void run_benchmark(const Scenario& scenario, const std::vector<double>& slowdowns) {
  const Plan plan = make_plan(scenario);
  const MasterConfig config = make_master_config(plan, plan.areas.front().masters.front());
  const KeyRing keys = make_key_rings(plan, scenario.seed)[to_underlying(config.id)];
  const std::vector<Arrival> arrivals = record_arrivals(scenario, plan, config.id);
  for (const double slowdown : slowdowns) {
    const Timestamp start = arrivals.front().time;
    ReplayHost host(start, slowdown);
    Master master(config, keys, host, host, {start});
    const std::vector<Duration> backlogs = replay_arrivals(arrivals, master, host);
    MasterStatus status;
    master.fill_status(status);
    fmt::print("slowdown {}: {} datagrams, {} frames, {} decisions, {} refusals\n", slowdown, arrivals.size(),
               status.frame_count, status.outcomes.decision_count, status.refusal_count);
    // The simulation's start-up precedes the scenario.
    const std::ptrdiff_t interval_count = std::min(scenario.duration / kLoadInterval, std::ssize(host.busy_times));
    fmt::print(
        "  load in 10 ms, %: {}\n",
        format_distribution({host.busy_times.end() - interval_count, host.busy_times.end()}, kLoadInterval / 100));
    fmt::print("  backlog, us: {}\n", format_distribution(backlogs, 1us));
    fmt::print("  last required frame to decision sent, us: {}\n", format_distribution(host.decision_times, 1us));
  }
}

}  // namespace
}  // namespace wabp

int main(int argc, char** argv) {
  std::filesystem::path scenario_file;
  std::optional<std::uint64_t> seed;
  std::vector<double> slowdowns{1, 2};
  CLI::App parser("Measures one master's load and latency with the datagrams of a simulated scenario");
  parser.add_option("scenario", scenario_file, "Scenario file")->required();
  parser.add_option("--seed", seed, "Replaces the scenario's seed");
  parser.add_option("--slowdown", slowdowns, "One replay for each factor, on a core that is that much slower")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(parser, argc, argv);
  try {
    wabp::Scenario scenario = wabp::read_scenario(scenario_file);
    scenario.seed = seed.value_or(scenario.seed);
    wabp::run_benchmark(scenario, slowdowns);
  } catch (const std::exception& error) {
    fmt::print(stderr, "ingest_benchmark: {}\n", error.what());
    return EXIT_FAILURE;
  }
}
