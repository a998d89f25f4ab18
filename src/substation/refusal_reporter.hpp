#pragma once

#include "substation/command_executor.hpp"

namespace wabp {

/// Logs a refusal for each possible fault in one area's zones that no master can be expected to report.
class RefusalReporter {
 public:
  RefusalReporter(StationServices& station, const AreaConfig& area, const std::vector<LocalZone>& zones,
                  const CommandExecutor& executor);

  void on_records(Tick tick, std::span<const TerminalRecord> records);
  void on_heartbeat(const Envelope& envelope, const MasterHeartbeat& heartbeat);
  void on_timer(Timestamp now, Timestamp drained_until);
  void on_clock_fault(Timestamp now);
  bool is_holder_silent(Timestamp now) const;

 private:
  struct Suspect {
    std::size_t zone_index = 0;
    Window window;
    Timestamp close_at;
    Timestamp report_at;
  };

  void add_suspect(std::size_t zone_index, const Window& window, Tick tick);
  void report_suspect(const Suspect& suspect, Timestamp now);

  StationServices& station_;
  const AreaConfig& area_;
  const std::vector<LocalZone>& zones_;
  const CommandExecutor& executor_;
  /// For each of `zones_`, when its latest suspect window closes.
  std::vector<Tick> covered_until_;
  /// Oldest first.
  std::vector<Suspect> suspects_;
  Timestamp holder_heard_at_;
};

}  // namespace wabp
