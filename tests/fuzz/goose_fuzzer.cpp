#include "platform/adapters/iec61850/goose_position_source.hpp"
#include "platform/adapters/test_station.hpp"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace wabp;
  // Not static, because a source keeps the layout of its first message.
  GoosePositionSource source(
      make_test_station(),
      {{.terminal = "line", .gocb_ref = "bay", .quality_index = 1}, {.terminal = "feeder", .gocb_ref = "bay"}}, nullptr,
      {{.terminal = "line", .gocb_ref = "bay"}, {.terminal = "line", .gocb_ref = "bay", .entry_index = 1}});
  static Timestamp now{1'700'000'000s};
  now += 1ms;
  source.on_frame({data, size}, now);
  decode_goose({data, size});
  return 0;
}
