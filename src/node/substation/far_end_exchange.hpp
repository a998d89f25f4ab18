#pragma once

#include <vector>

#include "common/core/config.hpp"
#include "common/wire/message.hpp"
#include "node/substation/record_history.hpp"
#include "node/substation/urgency_detector.hpp"

namespace wabp {

/// Exchanges the records from which the ends of a branch confirm that its differential persists. The direct path saves
/// the round trip through a master, and tells the ends of a faulted branch that their frames are urgent. See
/// journal/far-end-confirmation.md.
class FarEndExchange {
 public:
  /// No other member function allocates.
  explicit FarEndExchange(const SubstationConfig& config);

  /// Takes each `tick` once `history` and `urgencies` have it, and sends the records that a far end may need.
  void send_due_records(Tick tick, const UrgencyDetector& urgencies, const RecordHistory& history,
                        MessageSender& sender, Timestamp now);
  /// Sends every record of `zone` up to `deadline`, because its far ends may be holding a command.
  void on_command(ZoneId zone, Timestamp deadline);
  /// Returns false if `sender` does not have that terminal in one of this substation's branches, or if the block
  /// is malformed. An end that measures no onset, such as an open one, begins to send when a message shows a
  /// differential.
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
  /// Returns whether a command or a differential makes the record of `tick` due, at any terminal.
  bool is_requested(Tick tick) const;
  /// The same for SubstationConfig::terminals[`terminal_index`].
  bool is_requested(std::size_t terminal_index, Tick tick) const;

 private:
  struct LocalEnd {
    ZoneId zone{};
    ZoneSettings settings;
    /// In SubstationConfig::terminals.
    std::size_t terminal_index = 0;
    SubstationSet destinations;
    /// The substations that pass on copies, in turn.
    std::vector<NodeId> relays;
    /// From a differential's start until no master can decide on it.
    Duration max_fault_duration{};
    Timestamp command_deadline{};
    Tick last_sent_tick{};
    Tick last_required_tick{};
    Tick last_relayed_tick{};
    std::size_t relayed_count = 0;
    /// The latest tick with the records of all ends, and the latest with a differential or a command.
    Tick evaluated_tick{};
    Tick last_fault_tick{};
    /// While the latest records have a differential, records are sent until this time.
    Timestamp fault_deadline{};

    bool is_requested(Tick tick) const {
      return tick <= command_deadline || (last_fault_tick >= evaluated_tick && tick <= fault_deadline);
    }
  };
  struct FarEnd {
    ZoneId zone{};
    ZoneTerminal member;
    /// By tick.
    std::array<Tick, kMaxBlockTickCount> ticks{};
    std::array<TerminalRecord, kMaxBlockTickCount> records{};
  };

  static void send_block(LocalEnd& end, Tick tick, bool is_urgent, const RecordHistory& history, MessageSender& sender,
                         Timestamp now);
  void extend_sending(ZoneId zone, Timestamp deadline);
  static bool store_records(FarEnd& end, const FarEndRecord& message);
  /// Follows the differential of `zone`, whose far terminal `far_record` of `tick` has just arrived.
  void evaluate_records(ZoneId zone, Tick tick, const TerminalRecord& far_record, const RecordHistory& history);

  std::vector<LocalEnd> local_ends_;
  std::vector<FarEnd> far_ends_;
  Tick last_tick_;
  std::uint64_t received_count_ = 0;
};

}  // namespace wabp
