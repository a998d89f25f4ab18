#pragma once

#include <memory>
#include <optional>

#include "common/core/node.hpp"
#include "testbed/record/topology.hpp"
#include "testbed/record/traffic_record.hpp"

namespace wabp {

struct DatagramObservation {
  /// The node that sent this hop; not the header's sender in a relayed datagram.
  NodeId source{};
  ByteSpan bytes;
  Timestamp sent_at;
  /// The scheduled delivery time. Absent if the datagram was dropped, or if its sender was killed before sending it.
  std::optional<Timestamp> delivered_at;
  InjectedConditions conditions;
  Duration queue_wait{};
  bool is_queue_drop = false;
  bool is_cut_drop = false;
  bool is_duplicated = false;
};

/// The latest activity of one area's nodes that one recorder saw. Trivially copyable, and wire/codec.hpp encodes it.
struct AreaActivity {
  struct MasterActivity {
    /// Send times of the latest bid and of the latest bid that claimed authority.
    Timestamp bid_at;
    Timestamp claimed_at;
    Epoch claimed_epoch{};
  };

  /// In the order of AreaConfig::masters.
  std::array<MasterActivity, 2> masters{};
  /// Substations, including tie substations, whose recent frames have good quality and an adopted epoch.
  std::uint32_t ready_substation_count = 0;
  /// Paths from a substation to a master whose latest MembershipLease says that the other master can command it too.
  std::uint32_t redundant_path_count = 0;
};

/// Adds the activity that the recorder of another shard or host saw.
void merge_area_activity(AreaActivity& total, const AreaActivity& part);

/// Returns the master that claimed the highest epoch, which may since have been killed.
std::optional<NodeId> get_holder(const AreaConfig& area, const AreaActivity& activity);

/// Returns whether `area` has a holder, a bidding standby, and frames of good quality with an adopted epoch from every
/// substation.
bool is_protected(const AreaConfig& area, const AreaActivity& activity, Timestamp now);

/// Returns whether every substation has told each master that its peer can command it. Until then, a watchdog revokes
/// no stall.
bool is_redundancy_confirmed(const AreaConfig& area, const AreaActivity& activity);

/// The independent observer of the network. Not thread-safe: use one for each emulator shard, and pass all datagrams
/// of one source to the same recorder, in the order in which they were sent.
class TrafficRecorder {
 public:
  /// `topology` must outlive the recorder.
  explicit TrafficRecorder(const Topology& topology);
  ~TrafficRecorder();

  void record_datagram(const DatagramObservation& datagram);
  /// Counts `datagram` only as a load on the network.
  void record_load(const DatagramObservation& datagram, NodeId destination);

  AreaActivity get_area_activity(AreaId area, Timestamp now) const;

  const TrafficRecord& get_record() const;
  /// Ends the recording.
  TrafficRecord take_record();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace wabp
