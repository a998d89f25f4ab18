#include "platform/replacement/snapshot_format.hpp"

#include <utility>

#include "common/wire/codec.hpp"

namespace wabp {
namespace {

constexpr std::uint8_t kSnapshotVersion = 5;

}  // namespace

SnapshotParts encode_snapshot(SubstationSnapshot snapshot) {
  SnapshotParts parts(1);
  for (PackedMeasurement& measurement : snapshot.measurements) {
    parts.push_back(std::exchange(measurement.readings, {}));
  }
  parts.front().resize(sizeof kSnapshotVersion + get_encoded_size(snapshot));
  Encoder encoder(parts.front());
  encoder.write(kSnapshotVersion);
  encoder.write(snapshot);
  return parts;
}

std::optional<SubstationSnapshot> decode_snapshot(SnapshotParts parts) {
  Decoder decoder(parts.empty() ? ByteSpan{} : parts.front());
  if (decoder.read_value<std::uint8_t>() != kSnapshotVersion) {
    return std::nullopt;
  }
  auto snapshot = decoder.read_value<SubstationSnapshot>();
  if (!decoder.is_valid() || !decoder.is_at_end() || parts.size() != 1 + snapshot.measurements.size()) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < snapshot.measurements.size(); ++index) {
    snapshot.measurements[index].readings = std::move(parts[1 + index]);
  }
  return snapshot;
}

}  // namespace wabp
