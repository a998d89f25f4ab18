#pragma once

#include <vector>

#include "common/core/config.hpp"
#include "common/wire/message.hpp"
#include "node/substation/record_history.hpp"
#include "protection/measurement/two_cores/onset_detector.hpp"

namespace wabp {

/// Exchanges the records from which the ends of a branch confirm that its differential persists. The direct path saves
/// the round trip through a master. See journal/far-end-confirmation.md.
class FarEndExchange {
 public:
  /// No other member function allocates.
  explicit FarEndExchange(const SubstationConfig& config);

  /// Takes each tick's `measurement` once `history` has its records, and sends those that a far end may need.
  void send_due_records(const Measurement& measurement, const RecordHistory& history, MessageSender& sender,
                        Timestamp now);
  /// Sends every record of `zone` up to `deadline`, because its far ends may be holding a command.
  void on_command(ZoneId zone, Timestamp deadline);
  /// Returns false if `sender` does not have that terminal in one of this substation's branches. An end that measures
  /// no onset, such as an open one, begins to send when a message shows a new differential.
  bool on_message(NodeId sender, const FarEndRecord& message, const RecordHistory& history);
  /// Asks the far ends of `zone` for their records of the last and the next few ticks.
  void request_records(ZoneId zone, MessageSender& sender, Timestamp now) const;
  /// Returns false if `sender` is no far end of that zone.
  bool on_request(NodeId sender, const FarEndRequest& request);
  void discard_records();

  /// Returns nullptr unless the record has been received.
  const TerminalRecord* find_record(TerminalId terminal, Tick tick) const;
  /// Changes with each received record.
  std::uint64_t get_received_count() const { return received_count_; }
  /// Returns whether the record of `tick` is due for any command.
  bool is_command_open(Tick tick) const;

 private:
  struct LocalEnd {
    ZoneId zone{};
    /// In SubstationConfig::terminals and ::buses.
    std::size_t terminal_index = 0;
    std::size_t bus_index = 0;
    SubstationSet destinations;
    OnsetDetector current_onsets{};
    OnsetDetector voltage_onsets{};
    /// Bit `age` is set for an onset that many ticks ago.
    std::uint32_t current_onset_ages = 0;
    std::uint32_t voltage_onset_ages = 0;
    Timestamp command_deadline{};
    bool is_backlog_due = false;
  };
  struct FarEnd {
    ZoneId zone{};
    ZoneTerminal member;
    std::array<FarEndRecord, 16> messages{};
  };

  std::vector<LocalEnd> local_ends_;
  std::vector<FarEnd> far_ends_;
  Tick last_tick_;
  std::uint64_t received_count_ = 0;
};

}  // namespace wabp
