#include "common/core/errors.hpp"
#include "platform/adapters/comtrade/comtrade_reader.hpp"
#include "platform/adapters/comtrade/replay_source.hpp"
#include "platform/adapters/test_station.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace wabp;
  ComtradeReplayConfig config{.start_unix_s = 1'700'000'000,
                              .inputs = {{{.bus = "bus"}, {1, 1, 1}}, {{.terminal = "line"}, {2, 2, 2}, 1}}};
  try {
    const ComtradeRecord record = parse_combined_comtrade("record.cff", {reinterpret_cast<const char*>(data), size});
    if (record.analog_channels.size() > 2) {
      config.inputs[1].second_channels = {3, 3, 3};
    }
    ReplaySource source(make_test_station(), config, {"feeder"}, record);
    for (Duration offset{}; offset < 40ms; offset += 1ms) {
      source.read_measurement(Timestamp{config.start_unix_s * 1s + offset});
    }
  } catch (const InputError&) {
    // Any other exception is a defect.
  }
  return 0;
}
