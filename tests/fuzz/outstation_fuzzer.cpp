#include <cstdlib>

#include "operations/outstation/outstation_session.hpp"

namespace wabp {
namespace {

/// Aborts unless `output` is a series of whole frames, of which at most kMaxUnacknowledgedCount have data.
void check_frames(ByteSpan output) {
  std::size_t data_frame_count = 0;
  for (; !output.empty(); output = output.subspan(output[1] + 2)) {
    if (output.size() < 6 || output[0] != 0x68 || output[1] > 253 || output[1] + 2U > output.size() ||
        (data_frame_count += output[1] > 4 ? 1 : 0) > OutstationSession::kMaxUnacknowledgedCount) {
      std::abort();
    }
  }
}

/// Each step of `input` is a byte that selects what happens meanwhile, a size, and that many bytes from the client.
void run_session(ByteSpan input) {
  std::vector<PointDescription> descriptions(130);
  for (std::size_t index = 0; index < descriptions.size(); ++index) {
    descriptions[index].address = index + 1;
  }
  PointTable points(descriptions, 64);
  std::uint64_t acknowledged_event_count = 0;
  Duration now{};
  std::optional<OutstationSession> session(std::in_place, points, 1, acknowledged_event_count, now);
  // Exceptions are slow under the sanitizers.
  for (int connection_count = 1; input.size() >= 2 && connection_count <= 2;) {
    const ByteSpan bytes = input.subspan(2, std::min<std::size_t>(input[1], input.size() - 2));
    now += (input[0] & 0x0FU) * 1s;
    if (const unsigned pulse_count = input[0] >> 4U; pulse_count > 0) {
      points.apply_update({.pulses = {pulse_count, {input[0], to_tick(Timestamp{now})}}});
    }
    input = input.subspan(2 + bytes.size());
    try {
      ByteVector output;
      session->on_bytes(bytes, now, output);
      session->on_timer(now, output);
      check_frames(output);
    } catch (const SessionError&) {
      ++connection_count;
      session.emplace(points, 1, acknowledged_event_count, now);
    }
    if (acknowledged_event_count > points.get_event_count()) {
      std::abort();
    }
  }
}

}  // namespace
}  // namespace wabp

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  wabp::run_session({data, size});
  return 0;
}
