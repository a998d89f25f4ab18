#include "testbed/record/earlier_records.hpp"

#include <algorithm>
#include <boost/mp11/map.hpp>

#include "testbed/record/record_codec.hpp"

namespace wabp {
namespace {

/// A FrameTrace of versions 3 to 5.
struct FrameTrace32 {
  NodeId substation{};
  NodeId master{};
  Tick first_tick;
  std::vector<std::int32_t> delivery_offsets_us;
};

std::int64_t widen_delivery_offset(std::int32_t offset_us) {
  switch (offset_us) {
    case INT32_MIN:
      return FrameTrace::kNotSent;
    case INT32_MIN + 1:
      return FrameTrace::kMultipart;
    case INT32_MAX:
      return FrameTrace::kDropped;
    default:
      return offset_us;
  }
}

template <class T, std::size_t kCount>
using FieldCount = std::pair<T, boost::mp11::mp_size_t<kCount>>;

/// The number of fields that each struct had in version 6. Fields that were appended since keep their defaults.
struct Version6Layout {
  using FieldCounts = boost::mp11::mp_list<
      FieldCount<RunRecord, 12>, FieldCount<RunDescription, 6>, FieldCount<Topology, 5>, FieldCount<DirectedLink, 3>,
      FieldCount<AreaConfig, 9>, FieldCount<TimingSettings, 6>, FieldCount<AuthoritySettings, 5>,
      FieldCount<OperatorConfig, 2>, FieldCount<ZoneConfig, 8>, FieldCount<ZoneTerminal, 2>,
      FieldCount<ZoneSettings, 4>, FieldCount<HostRecord, 6>, FieldCount<LatenessSummary, 6>, FieldCount<HostStall, 2>,
      FieldCount<HostMeasurement, 2>, FieldCount<GridRecord, 5>, FieldCount<InjectedFault, 10>,
      FieldCount<FaultPeriod, 5>, FieldCount<BreakerOperation, 4>, FieldCount<InstrumentFailure, 4>,
      FieldCount<StuckBreakerGap, 3>, FieldCount<GridDisturbance, 3>, FieldCount<InjectedEvent, 10>,
      FieldCount<TrafficRecord, 10>, FieldCount<PathTraffic, 7>, FieldCount<PathSegment, 3>,
      FieldCount<InjectedConditions, 4>, FieldCount<CommandTraffic, 13>, FieldCount<AcknowledgementTraffic, 3>,
      FieldCount<FrameTrace, 4>, FieldCount<AuthorityClaim, 7>, FieldCount<GrantInterval, 8>,
      FieldCount<ReplicationConfirmation, 4>, FieldCount<FrameCounts, 3>, FieldCount<BreakerCommand, 5>,
      FieldCount<PeerGrantInterval, 8>, FieldCount<Window, 3>, FieldCount<TargetResult, 4>, FieldCount<WitnessSet, 3>,
      FieldCount<LogPosition, 2>, FieldCount<NodeLog, 4>, FieldCount<ArchivedLog, 2>, FieldCount<TripSignal, 3>,
      FieldCount<OrderRecord, 4>, FieldCount<OrderAnswer, 3>, FieldCount<OperatorOrder, 7>,
      FieldCount<RemovedTerminal, 3>, FieldCount<FrameTrace32, 4>>;

  template <class T>
  static constexpr std::size_t get_field_count() {
    return boost::mp11::mp_map_find<FieldCounts, T>::second_type::value;
  }
};

/// Version 6 widened FrameTrace::delivery_offsets_us and added RunRecord::removed_terminals.
void decode_before_version_6(ByteSpan& input, std::uint32_t version, RunRecord& record) {
  const auto decode_fields = [&](std::uint32_t first_version, auto&... fields) {
    if (version >= first_version) {
      (decode_record_value<Version6Layout>(input, fields), ...);
    }
  };
  GridRecord& grid = record.grid;
  TrafficRecord& traffic = record.traffic;
  std::vector<FrameTrace32> traces;
  decode_fields(3, record.description, record.hosts, grid.faults, grid.breaker_operations, grid.instrument_failures);
  decode_fields(4, grid.stuck_breaker_gaps);
  decode_fields(5, grid.disturbances);
  decode_fields(3, record.events, traffic.paths, traffic.commands, traffic.acknowledgements, traces, traffic.claims,
                traffic.grants, traffic.confirmations, traffic.frame_counts);
  decode_fields(5, traffic.breaker_commands);
  decode_fields(3, record.final_logs, record.archived_logs, record.invalid_reasons, record.unexpected_exits);
  decode_fields(4, record.trip_signals);
  decode_fields(5, record.orders);
  for (const FrameTrace32& trace : traces) {
    FrameTrace& widened =
        traffic.frame_traces.emplace_back(FrameTrace{trace.substation, trace.master, trace.first_tick});
    std::ranges::transform(trace.delivery_offsets_us, std::back_inserter(widened.delivery_offsets_us),
                           widen_delivery_offset);
  }
}

}  // namespace

void decode_earlier_record(ByteSpan& input, std::uint32_t version, RunRecord& record) {
  if (version == 6) {
    decode_record_value<Version6Layout>(input, record);
  } else {
    decode_before_version_6(input, version, record);
  }
}

}  // namespace wabp
